//! Resolves node selectors against the state of the cluster at the moment an event fires.

use anyhow::{Context, Result};

use crate::scenario::{NodeSelection, Selector};

pub struct SelectionContext {
    /// By instance, the master first.
    pub primaries: Vec<usize>,
    /// The correct nodes that lead no instance, in order of preference.
    pub followers: Vec<usize>,
    pub node_regions: Vec<usize>,
}

impl SelectionContext {
    /// Returns disjoint lists: a node belongs to the first selection that names it, and `all` and
    /// `others` yield to every other selector.
    pub fn resolve_disjoint(&self, selections: &[&NodeSelection]) -> Result<Vec<Vec<usize>>> {
        let mut lists = vec![Vec::new(); selections.len()];
        let mut selectors: Vec<_> = (selections.iter().enumerate())
            .flat_map(|(index, selection)| {
                selection.0.iter().map(move |selector| (index, *selector))
            })
            .collect();
        selectors.sort_by_key(|(_, selector)| match selector {
            Selector::All | Selector::Others => 2,
            Selector::Follower => 1,
            _ => 0,
        });
        for (index, selector) in selectors {
            let is_free = |node: &usize| lists.iter().all(|list| !list.contains(node));
            let mut nodes: Vec<usize> = match selector {
                Selector::Index(node) => vec![node],
                Selector::Master => vec![self.primaries[0]],
                Selector::Backup(instance) => vec![self.primaries[instance]],
                Selector::Follower => {
                    let follower = self.followers.iter().copied().find(is_free);
                    vec![follower.context("no correct node that leads no instance is left")?]
                }
                Selector::Region(region) => self
                    .list_nodes()
                    .filter(|it| self.node_regions[*it] == region)
                    .collect(),
                Selector::All | Selector::Others => self.list_nodes().collect(),
            };
            nodes.retain(is_free);
            lists[index].extend(nodes);
        }
        Ok(lists)
    }

    pub fn resolve_nodes(&self, selection: &NodeSelection) -> Result<Vec<usize>> {
        Ok(self.resolve_disjoint(&[selection])?.concat())
    }

    /// Resolves the `to` of an event. Only `others` and `follower` avoid the event's `nodes`.
    pub fn resolve_targets(&self, nodes: &NodeSelection, to: &NodeSelection) -> Result<Vec<usize>> {
        let is_relative =
            |selector: &Selector| matches!(selector, Selector::Others | Selector::Follower);
        let (relative, absolute): (Vec<_>, Vec<_>) = to.0.iter().copied().partition(is_relative);
        let mut targets = self.resolve_nodes(&NodeSelection(absolute))?;
        let taken = self
            .resolve_nodes(nodes)?
            .into_iter()
            .chain(targets.clone());
        let taken = NodeSelection(taken.map(Selector::Index).collect());
        targets.extend(&self.resolve_disjoint(&[&taken, &NodeSelection(relative)])?[1]);
        Ok(targets)
    }

    fn list_nodes(&self) -> std::ops::Range<usize> {
        0..self.node_regions.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Selector::{All, Backup, Follower, Index, Master, Others, Region};

    fn build_context() -> SelectionContext {
        let node_regions = vec![0, 0, 0, 1, 1, 2, 2];
        SelectionContext {
            primaries: vec![3, 5, 1],
            followers: vec![2, 6, 4],
            node_regions,
        }
    }

    #[test]
    fn repeated_followers_are_distinct_until_none_is_left() {
        let resolve = |selectors| build_context().resolve_nodes(&NodeSelection(selectors));
        assert_eq!(
            resolve(vec![Follower, Index(2), Follower, Backup(2)]).unwrap(),
            [2, 1, 6, 4]
        );
        assert!(resolve(vec![Follower; 4]).is_err());
    }

    #[test]
    fn sides_are_disjoint() {
        let sides = [vec![All], vec![Master], vec![Region(1)]].map(NodeSelection);
        let lists = build_context().resolve_disjoint(&sides.each_ref()).unwrap();
        assert_eq!(lists, [vec![0, 1, 2, 5, 6], vec![3], vec![4]]);
    }

    #[test]
    fn targets_overlap_the_sources_unless_they_are_relative() {
        let nodes = NodeSelection(vec![Region(0)]);
        let resolve = |to| {
            build_context()
                .resolve_targets(&nodes, &NodeSelection(vec![to]))
                .unwrap()
        };
        assert_eq!(resolve(Index(1)), [1]);
        assert_eq!(resolve(Others), [3, 4, 5, 6]);
    }
}
