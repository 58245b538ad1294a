/** Small settings kept in the browser. Losing one costs no work, so a failure is not reported. */

const PREFIX = "quillhouse.";

export function recall(name: string): string | undefined {
  try {
    return localStorage.getItem(PREFIX + name) ?? undefined;
  } catch {
    return undefined;
  }
}

export function remember(name: string, value: string | undefined): void {
  try {
    if (value === undefined) localStorage.removeItem(PREFIX + name);
    else localStorage.setItem(PREFIX + name, value);
  } catch {
    // The setting then lasts as long as this page.
  }
}

export function onRememberedElsewhere(
  name: string,
  listener: (value: string | undefined) => void,
): void {
  addEventListener("storage", ({ key, newValue }) => {
    if (key === PREFIX + name) listener(newValue ?? undefined);
  });
}
