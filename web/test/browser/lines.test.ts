import { expect, test } from "vitest";
import { Machine } from "../laptop/support/machine";
import { arrive, cluster, savedText, story, tokenOf } from "./support/fixtures";

/** A laptop stores its text exactly, as no paste would. */
async function arriveAt(text: string) {
  const script = await new Machine(tokenOf("ben"), cluster.node(1).url).tab();
  (await script.laptop.open(story)).insert(0, text);
  await expect.poll(savedText).toBe(text);
  return arrive("ana");
}

test("in Arabic and Hebrew, Home, End and the arrows go the way that the text does", async () => {
  const ana = await arriveAt("استقال رئيس\n\nשלום\nEnds");

  await ana.press("ArrowLeft", 3);
  await ana.press("End");
  await ana.type("!");
  await ana.press("ArrowLeft", 2);
  await ana.type("*");
  await ana.press("End");
  await ana.press("Home");
  await ana.type("#");

  await expect.poll(savedText).toBe("استقال رئيس!\n\n#*שלום\nEnds");
  await ana.button("Wire").click();
  await ana.button("Sign off…").click();
  const lines = ana.page.getByRole("dialog").locator(".cm-line");
  await lines.first().waitFor();
  expect(await lines.evaluateAll((all) => all.map((it) => getComputedStyle(it).direction))).toEqual(
    ["rtl", "rtl", "rtl", "ltr"],
  );
});

test("a stored CRLF is one line end, to the eye and to every key", async () => {
  const ana = await arriveAt("Twelve died\r\nA\r\nB\r\nC\r\nD\r\n");
  expect(await ana.editor.locator(".cm-specialChar").count()).toBe(0);

  await ana.press("End");
  await ana.type(", police say.");
  await ana.press("ArrowRight");
  await ana.type("1");
  await ana.press("End");
  await ana.press("Delete");
  await ana.press("ArrowDown");
  await ana.type("2");
  await ana.press("Home");
  await ana.press("Backspace");
  await ana.editor.locator(".cm-line").nth(2).click();
  await ana.editor
    .locator(".cm-line")
    .nth(2)
    .click({ position: { x: 100, y: 10 } });
  await ana.press("End");
  await ana.type("3");
  await ana.press("ControlOrMeta+End");
  await ana.press("ArrowLeft");
  await ana.compose("よ");
  await ana.page.keyboard.insertText("四");

  await expect.poll(savedText).toBe("Twelve died, police say.\r\n1ABC2\r\nD3四\r\n");
});

test("words that are dropped past a line's end go before its CRLF", async () => {
  const ana = await arriveAt("Twelve\r\nEnds");

  await ana.editor
    .locator(".cm-line")
    .first()
    .evaluate((line) => {
      const dataTransfer = new DataTransfer();
      dataTransfer.setData("text/plain", " died");
      const { right, top } = line.getBoundingClientRect();
      const at = { clientX: right - 5, clientY: top + 10 };
      line.dispatchEvent(
        new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true, ...at }),
      );
    });

  await expect.poll(savedText).toBe("Twelve died\r\nEnds");
});
