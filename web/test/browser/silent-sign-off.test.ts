import { expect, test } from "vitest";
import { onTheWire } from "./support/feed-client";
import { arrive, Machine, tokenOf } from "./support/fixtures";

/** An editor whose sockets can stop bringing messages with no sign of it, while her requests still work. */
async function editorAndColleague() {
  const machine = await Machine.start();
  let held: (() => void)[] | undefined;
  await machine.context.routeWebSocket(/./, (socket) => {
    socket.connectToServer().onMessage((message) => {
      if (held) held.push(() => socket.send(message));
      else socket.send(message);
    });
  });
  const [ana, ben] = await Promise.all([machine.open(tokenOf("ana")), arrive("ben", 1)]);
  await ben.paste("Smith is guilty.");
  await ana.shows("Smith is guilty.");
  await ana.says("Saved");
  await ana.button("Wire").click();
  await ana.button("Sign off…").waitFor();
  await ben.select("guilty");
  return {
    ana,
    async correctUnheard() {
      held = [];
      await ben.paste("innocent");
      await ben.shows("Smith is innocent.");
      await ben.says("Saved");
    },
    hearAgain() {
      for (const deliver of held ?? []) deliver();
      held = undefined;
    },
  };
}

test("a sign-off shows a correction that was saved while the editor's connection was silent", async () => {
  const { ana, correctUnheard, hearAgain } = await editorAndColleague();
  await correctUnheard();

  await ana.button("Sign off…").click();
  hearAgain();

  const words = ana.page.getByRole("dialog").locator(".cm-line");
  expect(await words.textContent()).toBe("Smith is innocent.");
});

test("nothing is signed off while the editor's connection stays silent", async () => {
  const { ana, correctUnheard } = await editorAndColleague();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").waitFor();
  await correctUnheard();

  await ana.button("Send to the wire").click();

  await ana.page.getByText(/This copy of the story may be old.*Nothing was sent/).waitFor();
  expect(await onTheWire()).toEqual([]);
});

test("a correction that a silent connection brings only after Send stops the sign-off", async () => {
  const { ana, correctUnheard, hearAgain } = await editorAndColleague();
  await ana.button("Sign off…").click();
  await ana.button("Send to the wire").waitFor();
  await correctUnheard();

  await ana.button("Send to the wire").click();
  hearAgain();

  await ana.page.getByText(/The story has just changed.*Nothing was sent/).waitFor();
  expect(await onTheWire()).toEqual([]);
});
