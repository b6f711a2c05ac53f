#include "cluster/ledger/finding_book.h"

#include "cluster/ledger/state.h"
#include "findings/policy.h"
#include "findings/sizes.h"

namespace tidecp::ledger {

// While the stored findings are over their budget, the book gives up the older half of them.
std::vector<Version> FindingBook::choose_listed_versions(const State& state) {
  for (;;) {
    std::vector<Version> listed;
    std::vector<Version> stored;
    for (const Version version : std::views::keys(state.versions.retained)) {
      if (!lists(version)) continue;
      listed.push_back(version);
      if (state.kept.has_findings(version)) stored.push_back(version);
    }
    if (findings::bytes_listed_in(*book, stored) <= kPolicy.most_pinned_bytes) return listed;
    std::erase(stored, state.latest_version());
    if (stored.empty()) return listed;
    unlisted.insert(stored.begin(), stored.begin() + (stored.size() + 1) / 2);
  }
}

void FindingBook::apply(const Entry& entry, const Survey& survey) {
  const State& state = entry.state;
  if (survey.attempt != state.work.attempt) return;
  const bool is_old = state.roster.is_of_first_releases();
  const std::vector<Version> readable = choose_listed_versions(state);
  findings::Book next = *book;
  if (!is_old) next.next_id = std::max(next.next_id, state.versions.least);
  next.apply(survey.update, state.next_version(), readable);
  if (!is_old) details = Shared(next.details());
  book = Shared(std::move(next));
}

void FindingBook::apply(const Entry& entry, const DetailedSurvey& detailed) {
  Survey survey = detailed.survey;
  findings::attach(detailed.details, survey.update.put);
  apply(entry, survey);
}

void FindingBook::apply(const Entry& /*entry*/, const Trust& trust) {
  std::set<std::string> next = known_good;
  for (const std::string& host : trust.remove) next.erase(host);
  next.insert(trust.add.begin(), trust.add.end());
  if (next.size() > findings::kPolicy.most_known_good) return;
  known_good = std::move(next);
  ++known_good_changes;
}

void FindingBook::renumber(Version last, Version next) {
  findings::Book renumbered = *book;
  renumbered.renumber(last, next);
  book = Shared(std::move(renumbered));
}

void FindingBook::give_ids_from(uint64_t least_id) {
  findings::Book next = *book;
  next.next_id = std::max(next.next_id, least_id);
  book = Shared(std::move(next));
}

void FindingBook::attach_details() {
  findings::Book whole = *book;
  whole.attach(*details);
  book = Shared(std::move(whole));
}

FindingBook FindingBook::read(wire::Reader& reader) {
  FindingBook read;
  boost::pfr::for_each_field(read, [&]<class Field>(Field& field) { field = reader.get<Field>(); });
  read.attach_details();
  return read;
}

Flaw FindingBook::flaw(const State& state) const {
  const auto is_retained = [&](Version one) { return state.versions.retained.contains(one); };
  return std::ranges::all_of(unlisted, is_retained) ? "" : "an unlisted version is retained";
}

}  // namespace tidecp::ledger
