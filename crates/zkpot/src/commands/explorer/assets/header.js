// The chain's id and the countdown to the open round's deadline.

import { getElement, setText } from "./dom.js";
import { formatCount, formatHash } from "./format.js";

const COUNTDOWN_INTERVAL_MS = 250;

let countdownTimer;

export function renderHeader({ chain_id, timing, time_ms, member_bank_count }) {
  setText(getElement("chain"), `Chain ${formatHash(chain_id)}, ${formatCount(member_bank_count, "bank")}`);
  const clockOffsetMs = time_ms - Date.now();
  renderCountdown(timing, time_ms);
  clearInterval(countdownTimer);
  countdownTimer = setInterval(() => renderCountdown(timing, Date.now() + clockOffsetMs), COUNTDOWN_INTERVAL_MS);
}

function renderCountdown({ start_time_ms: startMs, round_duration_ms: durationMs }, nowMs) {
  const round = Math.max(0, Math.floor((nowMs - startMs) / durationMs) + 1);
  const seconds = Math.ceil((startMs + round * durationMs - nowMs) / 1000);
  setText(getElement("open-round"), round ? `Round ${round} closes in` : "Round 1 opens in");
  setText(getElement("countdown"), `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`);
}
