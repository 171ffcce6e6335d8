//! The `[[event]]` tables: when something happens, and to which nodes.

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use toml::Table;

use super::{Action, NodeSelection, Quantity, Scenario};

const MIN_PERIOD_S: f64 = 0.01;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Table")]
pub struct Event {
    pub at_s: Quantity,
    pub until_s: Option<Quantity>,
    pub every_s: Option<Quantity>,
    pub lasts_s: Option<Quantity>,
    pub nodes: NodeSelection,
    /// The name of `action`, as the file spells it.
    pub kind: String,
    pub action: Action,
}

impl TryFrom<Table> for Event {
    type Error = String;

    fn try_from(mut table: Table) -> Result<Self, String> {
        Ok(Self {
            at_s: remove_key(&mut table, "at_s")?.ok_or("missing field `at_s`")?,
            until_s: remove_key(&mut table, "until_s")?,
            every_s: remove_key(&mut table, "every_s")?,
            lasts_s: remove_key(&mut table, "lasts_s")?,
            nodes: remove_key(&mut table, "nodes")?.unwrap_or_default(),
            kind: table
                .get("kind")
                .and_then(|kind| kind.as_str())
                .unwrap_or_default()
                .to_owned(),
            action: table
                .try_into()
                .map_err(|error| error.message().to_owned())?,
        })
    }
}

fn remove_key<T: DeserializeOwned>(table: &mut Table, key: &str) -> Result<Option<T>, String> {
    let value = table.remove(key).map(|value| value.try_into()).transpose();
    value.map_err(|error| format!("{key}: {}", error.message()))
}

impl Event {
    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        let at_s = self.at_s.0;
        let end_s = scenario.load_duration().as_secs_f64() + scenario.drain_s.0;
        ensure!(
            at_s <= end_s,
            "at_s is {at_s}, but the run ends after {end_s} s at the latest"
        );
        ensure!(
            self.until_s.is_none_or(|end| end.0 > at_s),
            "until_s must be after at_s {at_s}"
        );
        ensure!(
            self.every_s.is_none_or(|period| period.0 >= MIN_PERIOD_S),
            "every_s must be at least {MIN_PERIOD_S}"
        );
        ensure!(
            self.lasts_s != Some(Quantity(0.0)),
            "lasts_s must be above 0"
        );
        let needs_nodes = match &self.action {
            Action::Partition { sides, .. } => sides.is_empty(),
            Action::Traffic(_) | Action::BankFault { .. } => false,
            _ => true,
        };
        let (kind, has_nodes) = (&self.kind, !self.nodes.0.is_empty());
        ensure!(has_nodes || !needs_nodes, "kind {kind:?} needs `nodes`");
        ensure!(
            needs_nodes || !has_nodes,
            "`nodes` has no effect on this {kind:?} event"
        );
        self.nodes.validate(scenario)?;
        self.action.validate(scenario)
    }
}
