//! Node selectors: the syntax only. They are resolved each time an event fires.

use anyhow::{Result, ensure};
use serde::Deserialize;
use toml::Value;

use super::Scenario;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selector {
    Index(usize),
    Master,
    /// The primary of a backup instance, from 1 to f.
    Backup(usize),
    /// A correct node that leads no instance. Repeated in one list, it selects distinct nodes.
    Follower,
    Region(usize),
    All,
    /// Every node that the event does not name elsewhere.
    Others,
}

impl Selector {
    fn parse(value: &Value) -> Option<Self> {
        if let Some(index) = value.as_integer() {
            return index.try_into().ok().map(Self::Index);
        }
        let text = value.as_str()?;
        match (text, text.split_once(':')) {
            ("master", _) => Some(Self::Master),
            ("follower", _) => Some(Self::Follower),
            ("all", _) => Some(Self::All),
            ("others", _) => Some(Self::Others),
            (_, Some(("backup", number))) => number.parse().ok().map(Self::Backup),
            (_, Some(("region", number))) => number.parse().ok().map(Self::Region),
            _ => text.parse().ok().map(Self::Index),
        }
    }
}

/// A list of selectors, or a single one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Value")]
pub struct NodeSelection(pub Vec<Selector>);

impl TryFrom<Value> for NodeSelection {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let values = value
            .as_array()
            .map_or(std::slice::from_ref(&value), Vec::as_slice);
        let selectors = values.iter().map(|value| {
            Selector::parse(value).ok_or_else(|| {
                format!(
                    "unknown node selector {value}, expected an index, \"master\", \"backup:N\", \
                     \"follower\", \"region:N\", \"all\" or \"others\""
                )
            })
        });
        selectors.collect::<Result<_, _>>().map(Self)
    }
}

impl NodeSelection {
    pub(super) fn select_all() -> Self {
        Self(vec![Selector::All])
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        for selector in &self.0 {
            let (name, number, range) = match *selector {
                Selector::Index(index) => ("node", index, 0..=scenario.node_count() - 1),
                Selector::Backup(backup) => ("backup", backup, 1..=scenario.node_count() / 3),
                Selector::Region(region) => (
                    "region",
                    region,
                    0..=scenario.get_network().region_count() - 1,
                ),
                _ => continue,
            };
            ensure!(
                range.contains(&number),
                "{name} {number} does not exist, expected {range:?}"
            );
        }
        Ok(())
    }
}
