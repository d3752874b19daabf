// The chain's id and the countdown to the open round's deadline.

import { getElement, setText } from "./dom.js";
import { formatCount, formatHash } from "./format.js";
import { getClosedRound } from "./rounds.js";

const COUNTDOWN_INTERVAL_MS = 250;

let countdownTimer;
let clockOffsetMs = 0;

/** Returns the time by the explorer process's clock. */
export const getTimeMs = () => Date.now() + clockOffsetMs;

export function renderHeader({ chain_id, timing, time_ms, member_bank_count }) {
  setText(getElement("chain"), `Chain ${formatHash(chain_id)}, ${formatCount(member_bank_count, "bank")}`);
  clockOffsetMs = time_ms - Date.now();
  renderCountdown(timing, time_ms);
  clearInterval(countdownTimer);
  countdownTimer = setInterval(() => renderCountdown(timing, getTimeMs()), COUNTDOWN_INTERVAL_MS);
}

function renderCountdown(timing, nowMs) {
  const round = getClosedRound(timing, nowMs) + 1;
  const seconds = Math.ceil((timing.start_time_ms + round * timing.round_duration_ms - nowMs) / 1000);
  setText(getElement("open-round"), round ? `Round ${round} closes in` : "Round 1 opens in");
  setText(getElement("countdown"), `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`);
}
