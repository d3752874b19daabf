// Ensures that a panel shows the figures of its current selection, or none.

import { getElement, setText } from "./dom.js";

export class Panel {
  #message;
  #renderFigures;
  #clearFigures;
  #selection = null;
  /** The revision that the shown answer is valid for, or undefined if it must be fetched again. */
  #revision;
  /** Controls the request in flight. */
  #abortController = null;

  /** `renderFigures(data)` returns the text of the element `messageId`. */
  constructor(messageId, renderFigures, clearFigures) {
    this.#message = getElement(messageId);
    this.#renderFigures = renderFigures;
    this.#clearFigures = clearFigures;
  }

  /**
   * Shows the result of `sendRequest(abortSignal)`, unless it is known for `selection` and `revision`.
   * A new `selection` clears the figures at once. A new `revision` keeps them until the answer.
   */
  async loadSelection(selection, revision, sendRequest) {
    if (selection !== this.#selection) this.resetSelection("Loading…");
    else if (this.#abortController || revision === this.#revision) return;
    this.#selection = selection;
    this.#abortController = new AbortController();
    const { signal } = this.#abortController;
    const { data, error, isTransient } = await sendRequest(signal);
    if (signal.aborted) return;
    this.#abortController = null;
    this.#revision = isTransient ? undefined : revision;
    if (!data) this.#clearFigures();
    this.#showMessage(data ? this.#renderFigures(data) : error, !data);
  }

  /** Cancels any request, and replaces the figures with `text`. */
  resetSelection(text, isError = false) {
    this.#abortController?.abort();
    this.#abortController = this.#selection = null;
    this.#clearFigures();
    this.#showMessage(text, isError);
  }

  #showMessage(text, isError) {
    setText(this.#message, text);
    this.#message.classList.toggle("error", isError);
  }
}
