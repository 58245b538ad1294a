const PLAIN_TEXT_NAME = /\.(txt|text|md|csv|tsv)$/i;
/** What bytes of another encoding, or of no text at all, are read as. */
const UNREADABLE = /[\0\ufffd]/;

/**
 * The text of dropped files, one after another. Unless all are plain text, it rejects with a message
 * for the user. An e-mail or a web page is readable too, but holds more than its user has seen, and
 * a story's history keeps whatever enters it.
 */
export async function readTextFiles(files: File[]): Promise<string> {
  return (await Promise.all(files.map(readTextFile))).join("\n");
}

async function readTextFile(file: File): Promise<string> {
  const refusal = (why: string) => new Error(`“${file.name}” ${why}`);
  if (file.type !== "text/plain" && !PLAIN_TEXT_NAME.test(file.name))
    throw refusal("is not a plain text file. Open it, and paste the words that you want.");
  const reader = new FileReader();
  await new Promise((ended) => {
    reader.onloadend = ended;
    reader.readAsText(file);
  });
  const text = reader.result;
  if (typeof text !== "string") throw refusal("could not be opened.");
  if (text === "") throw refusal("is empty.");
  if (UNREADABLE.test(text))
    throw refusal(
      "has characters that could not be read. Save the file as UTF-8, or paste its text.",
    );
  return text;
}
