//! Produces messages that decode and carry valid signatures, but whose content is wrong.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dimora_types::{
    CutCertificate, Evidence, NewView, PeerMessage, Proof, ProposalCertificate, Signable, Signed,
    decode, encode,
};

use super::behavior::Identity;
use crate::random::Random;

/// Returns a variation of `message`, or `None` if the variation does not decode.
pub fn mutate_message(
    message: &PeerMessage,
    identity: &Identity,
    random: &mut Random,
) -> Option<PeerMessage> {
    let mut mutator = Mutator { identity, random };
    let mut message = message.clone();
    if mutator.random.draw_bool(0.15) {
        return mutator.mutate_encoding(&message);
    }
    let edits_list = mutator.random.draw_bool(0.3);
    match &mut message {
        PeerMessage::VoteVector(vote_vector) if edits_list => {
            let mut content = vote_vector.content().clone();
            match mutator.random.draw_bool(0.5) {
                true => mutator.mutate_list(&mut content.acks),
                false => mutator.mutate_list(&mut content.votes),
            }
            *vote_vector = identity.sign(content);
        }
        PeerMessage::Proposal(proposal) if edits_list => {
            let mut content = proposal.content().clone();
            mutator.mutate_list(&mut content.cut.0);
            *proposal = identity.sign(content);
        }
        PeerMessage::Progress(progress) if edits_list => {
            let progress = Arc::make_mut(progress);
            mutator.mutate_list(&mut progress.certified_heights);
            mutator.mutate_list(&mut progress.instances);
        }
        PeerMessage::Batch(batch) => mutator.mutate_signed(batch)?,
        PeerMessage::VoteVector(vote_vector) => mutator.mutate_signed(vote_vector)?,
        PeerMessage::Reply(reply) => mutator.mutate_signed(reply)?,
        PeerMessage::Complaint { complaint, .. } => mutator.mutate_signed(complaint)?,
        PeerMessage::Proposal(proposal) | PeerMessage::Block { proposal, .. } => {
            mutator.mutate_signed(proposal)?;
        }
        PeerMessage::ViewChange { view_change, .. } => mutator.mutate_signed(view_change)?,
        PeerMessage::NewView(new_view) => *new_view = mutator.mutate_new_view(new_view)?,
        PeerMessage::CutCertificate(certificate) => mutator.mutate_cut_certificate(certificate)?,
        // A prepare certificate that poses as a commit certificate.
        PeerMessage::PrepareCertificate(certificate) if edits_list => {
            return Some(PeerMessage::CommitCertificate(certificate.clone()));
        }
        PeerMessage::PrepareCertificate(certificate)
        | PeerMessage::CommitCertificate(certificate) => {
            mutator.mutate_proposal_certificate(certificate)?;
        }
        PeerMessage::ViewCertificate(certificate) => {
            let certificate = Arc::make_mut(certificate);
            certificate.view = mutator.mutate_encoding(&certificate.view)?;
            mutator.mutate_list(&mut certificate.vote_vectors);
        }
        PeerMessage::Evidence(evidence) => mutator.mutate_evidence(Arc::make_mut(evidence))?,
        other => return mutator.mutate_encoding(other),
    }
    Some(message)
}

struct Mutator<'a> {
    identity: &'a Identity,
    random: &'a mut Random,
}

impl Mutator<'_> {
    /// Alters one field of the encoding. Most bytes belong to digests, where all wrong values are
    /// alike, so it prefers offsets that look like the start of a small little-endian integer.
    fn mutate_encoding<T: BorshSerialize + BorshDeserialize>(&mut self, value: &T) -> Option<T> {
        let mut bytes = encode(value);
        let is_integer = |offset: usize| {
            bytes.get(offset + 2..offset + 4) == Some(&[0, 0])
                && (bytes[offset] != 0 || offset.is_multiple_of(4))
        };
        let mut offsets: Vec<usize> = (0..bytes.len().min(4096))
            .filter(|o| is_integer(*o))
            .collect();
        if offsets.is_empty() || self.random.draw_bool(0.2) {
            offsets = vec![self.random.draw_index(bytes.len())];
        }
        let field = &mut bytes[self.random.choose_value(&offsets)..];
        let width = field.len().min(self.random.choose_value(&[1, 4, 8, 8]));
        match self.random.draw_index(6) {
            0 | 1 => field[0] = field[0].wrapping_add(1),
            2 => field[0] = field[0].wrapping_sub(1),
            3 => field[0] = self.random.draw_u64() as u8,
            4 => field[..width].fill(0),
            _ => field[..width].fill(0xff),
        }
        decode(&bytes).ok()
    }

    fn mutate_signed<T>(&mut self, signed: &mut Arc<Signed<T>>) -> Option<()>
    where
        T: Signable + BorshDeserialize,
    {
        *signed = self.identity.sign(self.mutate_encoding(signed.content())?);
        Some(())
    }

    fn mutate_list<T: Clone>(&mut self, list: &mut Vec<T>) {
        if list.is_empty() {
            return;
        }
        let (first, second) = (
            self.random.draw_index(list.len()),
            self.random.draw_index(list.len()),
        );
        match self.random.draw_index(5) {
            0 => list.truncate(first),
            1 => list.push(list[first].clone()),
            2 => list.swap(first, second),
            3 => *list = vec![list[first].clone(); list.len()],
            _ => drop(list.remove(first)),
        }
    }

    fn mutate_new_view(&mut self, new_view: &NewView) -> Option<Arc<Signed<NewView>>> {
        let mut new_view = new_view.clone();
        match self.random.draw_index(4) {
            0 => new_view.base = None,
            1 => self.mutate_proposal_certificate(new_view.base.as_mut()?)?,
            2 => self.mutate_signed(new_view.view_changes.first_mut()?)?,
            _ => self.mutate_list(&mut new_view.view_changes),
        }
        Some(self.identity.sign(new_view))
    }

    fn mutate_proposal_certificate(&mut self, target: &mut Arc<ProposalCertificate>) -> Option<()> {
        let certificate = Arc::make_mut(target);
        match self.random.draw_index(4) {
            0 => self.mutate_signed(&mut certificate.proposal)?,
            1 => self.mutate_signed(certificate.vote_vectors.first_mut()?)?,
            2 => self.mutate_list(&mut certificate.links),
            _ => self.mutate_list(&mut certificate.vote_vectors),
        }
        Some(())
    }

    fn mutate_cut_certificate(&mut self, target: &mut Arc<CutCertificate>) -> Option<()> {
        let certificate = Arc::make_mut(target);
        match self.random.draw_index(4) {
            0 => self.mutate_signed(certificate.vote_vectors.first_mut()?)?,
            1 => self.mutate_list(&mut certificate.vote_vectors),
            2 => self.mutate_list(&mut certificate.lanes.first_mut()?.vote_vector_indices),
            _ => certificate.lanes = self.mutate_encoding(&certificate.lanes)?,
        }
        Some(())
    }

    fn mutate_evidence(&mut self, evidence: &mut Evidence) -> Option<()> {
        evidence.view.0 = evidence.view.0.wrapping_add(self.random.draw_range(0..=1));
        match &mut evidence.proof {
            Proof::Complaints(complaints) => self.mutate_list(complaints),
            Proof::Misbehavior { second, .. } => self.mutate_signed(second)?,
            Proof::Handover(resignation) => self.mutate_signed(resignation)?,
            Proof::Resignation(resignation) => self.mutate_signed(resignation)?,
            Proof::ConflictingNewViews { second, .. } => self.mutate_signed(second)?,
            Proof::Endorsed { endorsements, .. } => self.mutate_list(endorsements),
        }
        Some(())
    }
}
