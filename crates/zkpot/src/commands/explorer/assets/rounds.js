// The latest round whose deadline has passed, and the latest final round.

import { fetchResult } from "./request.js";

const FINAL_ROUND_TIMEOUT_MS = 20_000;

/** The latest final round, 0 before round 1 is final, or null while it is unknown. */
export let finalRound = null;

export function advanceFinalRound(round) {
  if (round !== null) finalRound = Math.max(finalRound, round);
}

/** Returns the latest round whose deadline has passed at `timeMs`, or -1 before round 1 opens. */
export function getClosedRound({ start_time_ms: startMs, round_duration_ms: durationMs }, timeMs) {
  return Math.max(-1, Math.floor((timeMs - startMs) / durationMs));
}

/** Sends a request only while `closedRound` is not known to be final. The status reports failed reads. */
export async function updateFinalRound(closedRound) {
  if (finalRound !== null && finalRound >= closedRound) return;
  const { data } = await fetchResult("final-round", { signal: AbortSignal.timeout(FINAL_ROUND_TIMEOUT_MS) });
  advanceFinalRound(data ?? null);
}
