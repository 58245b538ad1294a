/** A page of either browser. */
interface Page {
  evaluate(script: string): Promise<unknown>;
}

/** Half a second between two keys would begin another undo step, so the page's date stands still meanwhile. */
export async function asOneUndoStep({ page }: { page: Page }, keys: () => Promise<void>) {
  await page.evaluate(`{
    const [running, millis] = [Date.now, Date.now()];
    Date.now = Object.assign(() => millis, { running });
    undefined;
  }`);
  await keys();
  await page.evaluate("void (Date.now = Date.now.running)");
}
