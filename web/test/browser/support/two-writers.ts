import { arrive } from "./fixtures";
import type { Tab } from "./tab";

/** Two people with a text that neither saw being typed. The second is an editor. */
export async function twoWith(text: string, first = "ana") {
  const one = await arrive(first);
  await one.paste(text);
  await one.says("Saved");
  return [one, await arrive("ben", 1)] as const;
}

/** The first does one thing offline while the second does another. */
export async function apartWith(
  text: string,
  offline: (tab: Tab) => Promise<void>,
  online: (tab: Tab) => Promise<void>,
  first = "ana",
) {
  const [one, other] = await twoWith(text, first);
  one.proxy.cut();
  await Promise.all([offline(one), online(other)]);
  await other.says("Saved");
  one.proxy.mend();
  return [one, other] as const;
}

export async function replace(tab: Tab, old: string, wanted: string): Promise<void> {
  await tab.select(old);
  await (wanted === "" ? tab.press("Delete") : tab.type(wanted));
}

export async function openSignOff(tab: Tab): Promise<void> {
  await tab.button(/^Wire/).click();
  await tab.button("Sign off…").click();
  await tab.button("Send to the wire").waitFor();
}

/** What a sign-off would say of cards. */
export async function warnings(tab: Tab): Promise<string[]> {
  await openSignOff(tab);
  const said = await tab.page
    .getByRole("dialog")
    .getByText(/cards? not checked/)
    .allTextContents();
  await tab.press("Escape");
  await tab.button(/^Wire/).click();
  return said;
}
