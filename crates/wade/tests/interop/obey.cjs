// Reads a JSON command from each line of input, and writes its outcome as a line of output.

const readline = require("node:readline");

// Libraries log to the console, and standard output is for answers.
for (const level of ["log", "info", "debug"]) console[level] = console.error;

exports.obey = async (commands) => {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [name, args] = JSON.parse(line);
    let answer;
    try {
      answer = { Ok: (await commands[name](args)) ?? null };
    } catch (error) {
      answer = { Err: `${error.errcode}: ${error.message}` };
    }
    process.stdout.write(`${JSON.stringify(answer)}\n`);
  }
  process.exit();
};
