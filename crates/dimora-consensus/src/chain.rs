//! The part of a hash chain that is being voted on. Lanes and instances both use it.
//!
//! Invariant: `root` is certified, and each element's parent is the element before it.

use std::collections::VecDeque;

use dimora_types::{ChainHeight, Digest, Link, Tip};

#[derive(Debug)]
pub struct Chain<H> {
    root: Tip<H>,
    elements: VecDeque<(Link<H>, Digest)>,
}

impl<H: ChainHeight> Chain<H> {
    pub fn new(root: Tip<H>) -> Self {
        Self {
            root,
            elements: VecDeque::new(),
        }
    }

    pub fn root(&self) -> Tip<H> {
        self.root
    }

    pub fn tip(&self) -> Tip<H> {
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
    pub fn get_tip(&self, height: H) -> Option<Tip<H>> {
        let offset = (height >= self.root.height).then(|| height - self.root.height)?;
        match usize::try_from(offset).ok()? {
            0 => Some(self.root),
            offset => self
                .elements
                .get(offset - 1)
                .map(|&(_, digest)| Tip { height, digest }),
        }
    }

    pub fn contains(&self, tip: Tip<H>) -> bool {
        self.get_tip(tip.height) == Some(tip)
    }

    /// Appends the element if it is a child of the tip, and returns whether it is.
    pub fn append(&mut self, link: Link<H>, digest: Digest) -> bool {
        let is_child = link.parent == self.tip();
        if is_child {
            self.elements.push_back((link, digest));
        }
        is_child
    }

    /// Moves the root to a certified tip, and drops the elements that do not descend from it.
    pub fn advance_root(&mut self, root: Tip<H>) {
        if self.contains(root) {
            self.elements
                .drain(..(root.height - self.root.height) as usize);
        } else {
            self.elements.clear();
        }
        self.root = root;
    }

    /// Takes the root and the elements of `prefix`, and keeps only the elements that descend from them.
    pub fn adopt_prefix(&mut self, prefix: &Self) {
        self.advance_root(prefix.root);
        if !self.contains(prefix.tip()) && !prefix.contains(self.tip()) {
            self.elements.clear();
        }
        let missing = prefix.elements.iter().skip(self.elements.len());
        self.elements.extend(missing);
    }

    /// Returns true if a node whose last vote was `previous` may vote on this chain. Every vote
    /// thus extends the node's previous vote, or a certified element that is at least as high, so
    /// two quorums can never certify different elements at one height.
    pub fn permits_vote_after(&self, previous: Tip<H>) -> bool {
        previous.height <= self.root.height || self.contains(previous)
    }

    /// Returns the links of the elements above `height`, up to `last_height`.
    pub fn get_links(&self, height: H, last_height: H) -> Vec<Link<H>> {
        let offsets =
            (height - self.root.height) as usize..(last_height - self.root.height) as usize;
        self.elements
            .range(offsets)
            .map(|(link, _)| *link)
            .collect()
    }
}
