//! The part of a hash chain that is being voted on. Lanes and instances both use it.
//!
//! Invariant: `root` is certified, and each element's parent is the element before it.

use std::collections::VecDeque;

use dimora_types::{Digest, Height, Link, Tip};

#[derive(Debug)]
pub struct Chain {
    root: Tip,
    elements: VecDeque<(Link, Digest)>,
}

impl Chain {
    pub fn new(root: Tip) -> Self {
        Self {
            root,
            elements: VecDeque::new(),
        }
    }

    pub fn root(&self) -> Tip {
        self.root
    }

    pub fn tip(&self) -> Tip {
        let digest = self
            .elements
            .back()
            .map_or(self.root.digest, |(_, digest)| *digest);
        Tip {
            height: self.root.height + self.elements.len() as u64,
            digest,
        }
    }

    /// Returns the root or the element at `height`.
    pub fn get_tip(&self, height: Height) -> Option<Tip> {
        match usize::try_from(height.checked_sub(self.root.height)?).ok()? {
            0 => Some(self.root),
            offset => self
                .elements
                .get(offset - 1)
                .map(|&(_, digest)| Tip { height, digest }),
        }
    }

    pub fn contains(&self, tip: Tip) -> bool {
        self.get_tip(tip.height) == Some(tip)
    }

    /// Appends the element if it is a child of the tip, and returns whether it is.
    pub fn append(&mut self, link: Link, digest: Digest) -> bool {
        let is_child = link.parent == self.tip();
        if is_child {
            self.elements.push_back((link, digest));
        }
        is_child
    }

    /// Moves the root to a certified tip, and drops the elements that do not descend from it.
    pub fn advance_root(&mut self, root: Tip) {
        if self.contains(root) {
            self.elements
                .drain(..(root.height - self.root.height) as usize);
        } else {
            self.elements.clear();
        }
        self.root = root;
    }

    /// Returns true if a node whose last vote was `previous` may vote on this chain. Every vote
    /// thus extends the node's previous vote, or a certified element that is at least as high, so
    /// two quorums can never certify different elements at one height.
    pub fn permits_vote_after(&self, previous: Tip) -> bool {
        previous.height <= self.root.height || self.contains(previous)
    }

    /// Returns the links of the elements above `height`, up to `last_height`.
    pub fn get_links(&self, height: Height, last_height: Height) -> Vec<Link> {
        let offsets =
            (height - self.root.height) as usize..(last_height - self.root.height) as usize;
        self.elements
            .range(offsets)
            .map(|(link, _)| *link)
            .collect()
    }
}
