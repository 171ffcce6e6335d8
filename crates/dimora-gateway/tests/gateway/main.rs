mod csv_import;
mod encodings;
mod export;
mod pacs_import;
mod support;
