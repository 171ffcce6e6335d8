//! Finds the payee of a transaction, and the identifiers that must agree with payer and payee.

use dimora_types::Label;

use super::fields::Fields;
use super::schema::CLEARING_SYSTEM;
use crate::import::agent_check::{AgentCheck, AliasKind, Party};
use crate::import::error::{Problem, name_field};
use crate::import::transaction::Receiver;

/// An agent's identifiers in order of preference, each with the elements that name its issuer.
const IDENTIFIERS: [(AliasKind, &str, &[&str]); 5] = [
    (AliasKind::Bic, "/FinInstnId/BICFI", &[]),
    (AliasKind::Bic, "/FinInstnId/BIC", &[]),
    (
        AliasKind::MemberId,
        "/FinInstnId/ClrSysMmbId/MmbId",
        &[
            "/FinInstnId/ClrSysMmbId/ClrSysId/Cd",
            "/FinInstnId/ClrSysMmbId/ClrSysId/Prtry",
        ],
    ),
    (
        AliasKind::Other,
        "/FinInstnId/Othr/Id",
        &[
            "/FinInstnId/Othr/SchmeNm/Cd",
            "/FinInstnId/Othr/SchmeNm/Prtry",
            "/FinInstnId/Othr/Issr",
        ],
    ),
    (AliasKind::Other, "/FinInstnId/Nm", &[]),
];

/// The three blocks in which a transaction's agents can be.
pub struct Blocks<'a> {
    pub application_header: &'a Fields,
    pub group_header: &'a Fields,
    pub transaction: &'a Fields,
}

#[derive(Clone, Copy)]
struct Agent<'a> {
    /// The name in errors.
    name: &'static str,
    path: &'static str,
    fields: &'a Fields,
}

impl<'a> Blocks<'a> {
    fn get_agent(&self, name: &'static str) -> Option<Agent<'a>> {
        let (fields, path) = match name.split_once('/') {
            Some(("AppHdr", path)) => (self.application_header, path),
            Some(("GrpHdr", path)) => (self.group_header, path),
            _ => (self.transaction, name),
        };
        // Without `Agt`, these two are agents only if they have a `FinInstnId`.
        let marker_path = match path {
            "Assgnr" => "Assgnr/FinInstnId",
            "Assgne" => "Assgne/FinInstnId",
            _ => path,
        };
        (fields.get_field(marker_path)).map(|_| Agent { name, path, fields })
    }

    fn find_first_agent(&self, names: &[&'static str]) -> Option<Agent<'a>> {
        names.iter().find_map(|name| self.get_agent(name))
    }

    /// The payee is the next agent in the chain. The first that is present decides, because
    /// skipping one that cannot be identified would pay another bank than the message instructs.
    pub fn find_parties(&self) -> Result<(Label, Vec<AgentCheck>), Problem> {
        let next_agent = self.find_first_agent(&["InstdAgt", "GrpHdr/InstdAgt", "IntrmyAgt1"]);
        if next_agent.is_none() && (self.find_first_agent(&["IntrmyAgt2", "IntrmyAgt3"])).is_some()
        {
            return name_field("IntrmyAgt1", Err(Problem::Missing));
        }
        let agent = next_agent.or_else(|| self.find_first_agent(&["CdtrAgt", "Cdtr"]));
        let agent = name_field("InstdAgt or CdtrAgt", agent.ok_or(Problem::Missing))?;
        let payee: Label = name_field(agent.name, agent.list_aliases()?[0].1.parse())?;

        let mut checks = Vec::new();
        let party = Party::Payee(payee.clone());
        agent.add_required_checks(&party, &mut checks)?;
        if agent.name == "InstdAgt"
            && let Some(group_agent) = self.get_agent("GrpHdr/InstdAgt")
        {
            group_agent.add_optional_checks(&party, &mut checks);
        }
        // The receiver and the sender of a message may be a network or a service provider.
        if let Some(receiver) = self.get_agent("AppHdr/To/FIId") {
            receiver.add_optional_checks(&party, &mut checks);
        }
        if let Some(sender) = self.get_agent("AppHdr/Fr/FIId") {
            sender.add_optional_checks(&Party::Payer, &mut checks);
        }
        self.add_payer_checks(&mut checks)?;
        Ok((payee, checks))
    }

    /// Returns the addresses of a message about earlier payments, and the checks that this bank
    /// sends it. `fallback` stands in for a missing address.
    pub fn find_receivers(
        &self,
        fallback: Option<&'static str>,
    ) -> Result<(Vec<Receiver>, Vec<AgentCheck>), Problem> {
        let mut checks = Vec::new();
        for name in [
            "InstgAgt",
            "GrpHdr/InstgAgt",
            "Assgnr/Agt",
            "Assgnr",
            "GrpHdr/Assgnr/Agt",
        ] {
            if let Some(sender) = self.get_agent(name) {
                sender.add_required_checks(&Party::Payer, &mut checks)?;
            }
        }
        if let Some(sender) = self.get_agent("AppHdr/Fr/FIId") {
            sender.add_optional_checks(&Party::Payer, &mut checks);
        }
        let names = [
            "InstdAgt",
            "GrpHdr/InstdAgt",
            "Assgne/Agt",
            "Assgne",
            "GrpHdr/Assgne/Agt",
        ];
        let mut agents: Vec<_> = names.iter().filter_map(|it| self.get_agent(it)).collect();
        if agents.is_empty() {
            agents.extend(fallback.and_then(|name| self.get_agent(name)));
        }
        agents.extend(self.get_agent("AppHdr/To/FIId"));
        let mut receivers = Vec::new();
        for agent in agents {
            // Only the first identifier must be valid. Any other may be a network's or a provider's.
            let aliases = match agent.list_aliases() {
                Err(problem) if receivers.is_empty() => return Err(problem),
                aliases => aliases.unwrap_or_default(),
            };
            for (_, alias) in aliases {
                match alias.parse() {
                    Err(error) if receivers.is_empty() => {
                        return name_field(agent.name, Err(error));
                    }
                    alias => receivers.extend(alias.map(|alias| Receiver {
                        field: agent.name,
                        alias,
                    })),
                }
            }
        }
        Ok((receivers, checks))
    }

    /// The sender is the last agent in the chain that the message names, and it must be the payer.
    /// Otherwise the message is another bank's, and nothing in it tells the key's bank to pay.
    fn add_payer_checks(&self, checks: &mut Vec<AgentCheck>) -> Result<(), Problem> {
        let agents = ["InstgAgt", "GrpHdr/InstgAgt"].map(|name| self.get_agent(name));
        if agents.iter().any(Option::is_some) {
            let mut agents = agents.iter().flatten();
            return agents.try_for_each(|agent| agent.add_required_checks(&Party::Payer, checks));
        }
        let is_forwarded = (self.find_first_agent(&["PrvsInstgAgt1", "PrvsInstgAgt"])).is_some();
        let agents = ["DbtrAgt", "Dbtr"].map(|name| self.get_agent(name));
        let first_agent = agents.into_iter().flatten().find(Agent::is_provided);
        match (self.get_agent("AppHdr/Fr/FIId"), first_agent) {
            (Some(sender), first_agent) => {
                if let Some(agent) = first_agent.filter(|_| !is_forwarded) {
                    agent.add_optional_checks(&Party::Payer, checks);
                }
                sender.add_required_checks(&Party::Payer, checks)
            }
            (None, _) if is_forwarded => name_field("InstgAgt", Err(Problem::Missing)),
            (None, Some(agent)) => agent.add_required_checks(&Party::Payer, checks),
            (None, None) => Ok(()),
        }
    }
}

impl<'a> Agent<'a> {
    /// SEPA writes `NOTPROVIDED` where the schema requires an agent that the sender does not know.
    fn is_provided(&self) -> bool {
        let get_text = |path| self.fields.get_child_text(self.path, path);
        get_text("/FinInstnId/Othr/Id") != "NOTPROVIDED"
            || (IDENTIFIERS.iter())
                .any(|(kind, path, _)| *kind != AliasKind::Other && !get_text(path).is_empty())
    }

    /// Returns at least one identifier. One that another system issued means nothing here, and
    /// marks a bank that only its BIC can identify.
    fn list_aliases(&self) -> Result<Vec<(AliasKind, &'a str)>, Problem> {
        let get_text = |path: &str| self.fields.get_child_text(self.path, path);
        let mut aliases = Vec::new();
        for (kind, path, issuer_paths) in IDENTIFIERS {
            let alias = get_text(path);
            let mut issuers = issuer_paths.iter().map(|path| get_text(path));
            match issuers.find(|it| !it.is_empty() && !it.eq_ignore_ascii_case(CLEARING_SYSTEM)) {
                Some(issuer) if aliases.is_empty() => {
                    let (alias, issuer) = (alias.to_owned(), issuer.to_owned());
                    return name_field(self.name, Err(Problem::OtherIssuer { alias, issuer }));
                }
                None if !alias.is_empty() => aliases.push((kind, alias)),
                _ => {}
            }
        }
        if aliases.is_empty() {
            let missing = name_field("BIC, member id or name", Err(Problem::Missing));
            return name_field(self.name, missing);
        }
        Ok(aliases)
    }

    /// The agent must be `party`. A name beside an identifier may be spelt in any way.
    fn add_required_checks(
        &self,
        party: &Party,
        checks: &mut Vec<AgentCheck>,
    ) -> Result<(), Problem> {
        for (index, (kind, alias)) in self.list_aliases()?.into_iter().enumerate() {
            let is_required = index == 0 || kind != AliasKind::Other;
            match alias.parse() {
                Ok(alias) => checks.push(self.build_check(party, kind, alias, is_required)),
                Err(error) if is_required => return name_field(self.name, Err(error)),
                // No member has a name that is not a label.
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// The agent must be `party` or no member.
    fn add_optional_checks(&self, party: &Party, checks: &mut Vec<AgentCheck>) {
        for (kind, alias) in self.list_aliases().unwrap_or_default() {
            let alias = alias.parse().ok();
            checks.extend(alias.map(|alias| self.build_check(party, kind, alias, false)));
        }
    }

    fn build_check(
        &self,
        party: &Party,
        kind: AliasKind,
        alias: Label,
        is_required: bool,
    ) -> AgentCheck {
        AgentCheck {
            party: party.clone(),
            field: self.name.into(),
            kind,
            alias,
            is_required,
        }
    }
}
