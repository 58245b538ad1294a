import type { Page } from "playwright-core";
import type { LogHeader } from "../../../src/laptop/store/storage";

/** Changes a story's header in Ana's storage, behind the back of the laptop. */
export function changeStoredHeader(
  page: Page,
  id: string,
  fields: Partial<LogHeader>,
  clearsNotes = false,
): Promise<void> {
  return page.evaluate(
    async ({ id, fields, clearsNotes }) => {
      const opening = indexedDB.open("quillhouse/ana");
      await new Promise((resolve) => opening.addEventListener("success", resolve));
      const change = opening.result.transaction(["heads", "notes"], "readwrite");
      if (clearsNotes) change.objectStore("notes").clear();
      const heads = change.objectStore("heads").getAll();
      heads.onsuccess = () => {
        for (const head of heads.result.filter(({ header }) => header?.id === id))
          change
            .objectStore("heads")
            .put({ ...head, header: { ...head.header, ...fields } }, [head.log, head.turn]);
      };
      await new Promise((resolve) => change.addEventListener("complete", resolve));
      opening.result.close();
    },
    { id, fields, clearsNotes },
  );
}
