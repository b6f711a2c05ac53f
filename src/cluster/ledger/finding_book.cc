#include "cluster/ledger/finding_book.h"

#include "cluster/ledger/state.h"
#include "findings/policy.h"

namespace tidecp::ledger {
namespace {

namespace format5 = findings::format5;

constexpr uint32_t kOldExcerptFormat = 1;
constexpr uint32_t kExcerptFormat = 2;

bool keeps_old(const State& state) { return state.roster.protocol() < kLevel6; }

}  // namespace

size_t FindingExcerpt::bytes(Version version) const { return book->bytes_kept_for({&version, 1}); }

void FindingExcerpt::write(wire::Writer& writer) const {
  writer.put(kExcerptFormat);
  writer.put(book);
}

FindingExcerpt FindingExcerpt::read(wire::Reader& reader) {
  if (reader.format("a version's findings", kOldExcerptFormat, kExcerptFormat) == kExcerptFormat)
    return {reader.get<Shared<findings::Book>>()};
  auto old = reader.get<format5::Book>();
  old.attach(reader.get<format5::Details>());
  return {Shared(old.upgraded())};
}

FindingExcerpt FindingBook::excerpt(Version version) const {
  return {Shared(book->excerpt(version))};
}

double FindingBook::share_of_limits(const State& state) {
  constexpr uint64_t kAmpleRoom = uint64_t{2} << 30;
  constexpr double kLeastShare = 1.0 / 64;
  if (state.roster.protocol() < kLevel7) return 1;
  uint64_t room = kAmpleRoom;
  for (const Member& member : std::views::values(state.roster.members)) {
    if (member.room_bytes > 0) room = std::min(room, member.room_bytes);
  }
  return std::max(static_cast<double>(room) / kAmpleRoom, kLeastShare);
}

// Readers may hold the book, so a change makes a new one.
template <class Change>
void FindingBook::change_book(Change change) {
  findings::Book next = *book;
  change(next);
  book = Shared(std::move(next));
}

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
    if (stored.empty()) return listed;
    const size_t bytes =
        keeps_old(state) ? old.bytes_listed_in(stored) : book->bytes_kept_for(stored);
    if (bytes <= share_of_limits(state) * kPolicy.most_pinned_bytes) return listed;
    std::erase(stored, state.latest_version());
    if (stored.empty()) return listed;
    unlisted.insert(stored.begin(), stored.begin() + (stored.size() + 1) / 2);
  }
}

void FindingBook::apply(const Entry& entry, const PackedSurvey& survey) {
  const State& state = entry.state;
  if (survey.attempt != state.work.attempt || keeps_old(state)) return;
  change_book([&](findings::Book& next) {
    next.skip_to(state.versions.least);
    next.apply(survey.update, state.next_version(), share_of_limits(state),
               state.roster.protocol());
  });
  const std::vector<Version> readable = choose_listed_versions(state);
  change_book([&](findings::Book& next) { next.keep_lists_of(readable); });
}

void FindingBook::apply(const Entry& entry, const Survey& survey) {
  const State& state = entry.state;
  if (survey.attempt != state.work.attempt) return;
  // It was proposed just before the cluster reached level 6.
  if (!keeps_old(state))
    return apply(entry, PackedSurvey{survey.attempt, survey.update.upgraded()});
  const bool has_details = !state.roster.is_of_first_releases();
  const std::vector<Version> readable = choose_listed_versions(state);
  if (has_details) old.next_id = std::max(old.next_id, state.versions.least);
  old.apply(survey.update, state.next_version(), readable);
  if (has_details) old_details = old.details();
  book = Shared(old.upgraded());
}

void FindingBook::apply(const Entry& entry, const DetailedSurvey& detailed) {
  Survey survey = detailed.survey;
  format5::attach(detailed.details, survey.update.put);
  apply(entry, survey);
}

void FindingBook::apply(const Entry& /*entry*/, const Trust& trust) {
  std::set<std::string> next = trusted;
  for (const std::string& host : trust.remove) next.erase(host);
  next.insert(trust.add.begin(), trust.add.end());
  if (next.size() > findings::kPolicy.most_known_good) return;
  trusted = std::move(next);
  ++known_good_changes;
}

void FindingBook::apply(const Entry& /*entry*/, const Excuse& excuse) {
  auto next = findings::changed(*known_good(), excuse.change, findings::kPolicy.most_known_good);
  if (!next) return;
  trusted.clear();
  excused = Shared(*std::move(next));
  ++known_good_changes;
}

Shared<findings::KnownGoodList> FindingBook::known_good() const {
  if (trusted.empty()) return excused;
  findings::KnownGoodList all = *excused;
  for (const std::string& host : trusted) all.push_back({.host = host});
  return Shared(std::move(all));
}

uint64_t FindingBook::known_good_stamp(uint64_t now) const {
  const auto has_ended = [&](const findings::KnownGoodEntry& it) { return it.has_ended(now); };
  return mix(known_good_changes << 32 | std::ranges::count_if(*excused, has_ended));
}

void FindingBook::reach_level6(const State& /*state*/) {
  change_book([](findings::Book& next) { next.open_inherited(); });
  old = {};
  old_details = {};
}

void FindingBook::forget_expired(const State& state) {
  std::erase_if(unlisted, [&](Version it) { return !state.versions.retained.contains(it); });
  if (keeps_old(state)) return;
  auto listed = std::views::keys(state.versions.retained) |
                std::views::filter([this](Version it) { return lists(it); });
  const std::vector<Version> readable(listed.begin(), listed.end());
  if (book->has_lists_beyond(readable))
    change_book([&](findings::Book& next) { next.keep_lists_of(readable); });
}

void FindingBook::renumber(Version last, Version next) {
  old.renumber(last, next);
  change_book([&](findings::Book& it) { it.renumber(last, next); });
}

void FindingBook::give_ids_from(uint64_t least_id) {
  old.next_id = std::max(old.next_id, least_id);
  change_book([&](findings::Book& next) { next.skip_to(least_id); });
}

void FindingBook::restore_old() {
  old.attach(old_details);
  book = Shared(old.upgraded());
}

Flaw FindingBook::flaw(const State& state) const {
  const auto is_retained = [&](Version one) { return state.versions.retained.contains(one); };
  if (book->events().last() >= book->next_id()) return "no id of an event is given again";
  return std::ranges::all_of(unlisted, is_retained) ? "" : "an unlisted version is retained";
}

}  // namespace tidecp::ledger
