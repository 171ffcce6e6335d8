//! The fenced blocks of the two pages, and a record of those that a test has used.

use std::cell::Cell;
use std::path::Path;

const PAGE_NAMES: [&str; 2] = ["operator-guide.md", "administration.md"];
const INTERRUPTION_HEADING: &str = "If a step is interrupted";

pub struct Block {
    heading: String,
    /// The word after the language, for a block that is a file's content.
    pub file_name: Option<String>,
    pub text: String,
    is_used: Cell<bool>,
}

impl Block {
    /// Returns the shell commands, each with its continuation lines.
    pub fn list_commands(&self) -> Vec<String> {
        let text = self.text.replace("\\\n", "").replace("|\n", "|");
        let text = text.replace("&&\n", "&&");
        text.lines().map(str::to_owned).collect()
    }
}

pub struct Pages {
    blocks: Vec<Block>,
    /// The rows under `INTERRUPTION_HEADING`: commands, and the error that shows their completion.
    completion_rows: Vec<String>,
}

impl Pages {
    pub fn read() -> Self {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs");
        let (mut blocks, mut completion_rows) = (Vec::new(), Vec::new());
        for name in PAGE_NAMES {
            let page = std::fs::read_to_string(directory.join(name)).unwrap();
            let (mut lines, mut heading) = (page.lines().map(str::trim_start), "");
            while let Some(line) = lines.next() {
                if line.starts_with('#') {
                    heading = line.trim_start_matches(['#', ' ']);
                } else if heading == INTERRUPTION_HEADING && line.starts_with("| `") {
                    completion_rows.push(line.to_owned());
                } else if let Some(info) = line.strip_prefix("```") {
                    let content = lines.by_ref().take_while(|line| *line != "```");
                    blocks.push(Block {
                        heading: heading.to_owned(),
                        file_name: info.split_once(' ').map(|(_, name)| name.to_owned()),
                        text: content.flat_map(|line| [line, "\n"]).collect(),
                        is_used: Cell::new(false),
                    });
                }
            }
        }
        Self {
            blocks,
            completion_rows,
        }
    }

    /// Returns true if, by the guide, `stderr` of a repeated `command` means that it had finished.
    pub fn is_finished(&self, command: &str, stderr: &str) -> bool {
        self.completion_rows.iter().any(|row| {
            let spans: Vec<_> = row.split('`').skip(1).step_by(2).collect();
            let (error, names) = spans.split_last().unwrap();
            let is_named = |name| command.contains(&format!("{name} "));
            names.iter().any(is_named) && stderr.contains(error)
        })
    }

    /// Returns the block with `index` among those under `heading`, and records its use.
    pub fn use_block(&self, heading: &str, index: usize) -> &Block {
        let mut blocks = self.blocks.iter().filter(|block| block.heading == heading);
        let block =
            (blocks.nth(index)).unwrap_or_else(|| panic!("{heading:?} has no block {index}"));
        block.is_used.set(true);
        block
    }

    pub fn check_all_blocks_used(&self) {
        for Block {
            heading,
            text,
            is_used,
            ..
        } in &self.blocks
        {
            assert!(
                is_used.get(),
                "no test runs this block of {heading:?}:\n{text}"
            );
        }
    }
}
