/** Nobody has read a card, or words, that have been on the screen for less than this. */
export const READING_MILLIS = 1_000;

/**
 * Turns a card's buttons off for a moment whenever what it shows, or its place on the screen,
 * changes. Otherwise a double click, or a click that was aimed before a colleague's check arrived,
 * would check the card that has taken the place of the one that was read.
 */
export class ReadingDelay {
  readonly #buttons: HTMLElement;
  #shown = "";
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** @param buttons holds the buttons. They are not `disabled`, which would lose the focus. */
  constructor(buttons: HTMLElement) {
    this.#buttons = buttons;
    const ignore = (event: Event) => buttons.ariaDisabled && event.stopPropagation();
    buttons.addEventListener("click", ignore, true);
  }

  /** Call this after each drawing, with anything that differs if the card does. */
  onDrawn(card: string): void {
    const shown = `${this.#buttons.offsetTop} ${card}`;
    if (shown === this.#shown) return;
    this.#shown = shown;
    this.#buttons.ariaDisabled = "true";
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#buttons.ariaDisabled = null;
    }, READING_MILLIS);
  }
}
