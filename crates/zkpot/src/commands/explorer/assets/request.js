// Requests to the explorer process.

const SERVICE_UNAVAILABLE = 503;

/** Keeps integers beyond 2^53 exact. */
function parseExactly(key, value, context) {
  return value > Number.MAX_SAFE_INTEGER && /^\d+$/.test(context?.source) ? BigInt(context.source) : value;
}

/** Returns `{ data }`, or `{ error, isTransient }` with the message to show. */
export async function fetchResult(path, options) {
  let response, text;
  try {
    response = await fetch(`api/${path}`, options);
    text = await response.text();
  } catch {
    return { error: "The explorer process does not answer.", isTransient: true };
  }
  if (response.ok) return { data: JSON.parse(text, parseExactly) };
  return { error: text, isTransient: response.status === SERVICE_UNAVAILABLE };
}

/** Like `fetchResult`, for `subpath` of the round that the user entered as `roundText`. */
export async function fetchRoundResult(roundText, subpath, options) {
  if (!/^0*[1-9]\d{0,17}$/.test(roundText)) return { error: "A round is a whole number from 1, of at most 18 digits." };
  return fetchResult(`rounds/${roundText}${subpath}`, options);
}
