import { expect, test } from "vitest";
import { arrive, savedText } from "./support/fixtures";

test("a tab that finds its turn at the storage taken tries again, and raises no alarm", async () => {
  const ana = await arrive("ana");
  await ana.paste("He is ");
  await expect.poll(savedText).toBe("He is ");
  await ana.says("Saved");
  const seen = await ana.page.evaluateHandle(() => {
    const seen = { refusal: "", hasRetried: false, hadAlarm: false };
    new MutationObserver(() => {
      seen.hadAlarm ||= /cannot store your edits\. (?!Its storage does not answer)/.test(
        document.body.textContent,
      );
    }).observe(document.body, { subtree: true, childList: true });
    const { add } = IDBObjectStore.prototype;
    let isFirst = true;
    // The browser itself refuses the first head, which is given the key of the one before it.
    IDBObjectStore.prototype.add = function (this: IDBObjectStore, head, key) {
      if (this.name !== "heads") return add.call(this, head, key);
      const request = add.call(this, head, isFirst ? [head.log, head.turn - 1] : key);
      isFirst = false;
      request.addEventListener("error", () => {
        seen.refusal = String(request.error?.name);
      });
      request.addEventListener("success", () => {
        seen.hasRetried = true;
      });
      return request;
    };
    return seen;
  });

  await ana.paste("not guilty");

  await expect.poll(() => seen.jsonValue()).toMatchObject({ hasRetried: true });
  await expect.poll(savedText).toBe("He is not guilty");
  await ana.says("Saved");
  expect(await seen.jsonValue()).toMatchObject({ refusal: "ConstraintError", hadAlarm: false });
});
