#include "cluster/ledger/state.h"

#include <algorithm>

#include "cluster/ledger/pin_budget.h"
#include "cluster/ledger/skip.h"
#include "findings/policy.h"
#include "findings/sizes.h"

namespace tidecp::ledger {
namespace {

constexpr size_t kRememberedRetirements = 256;
constexpr size_t kRememberedCopies = 64;

// Carries each component's birth over from `before`, and notes the components that are gone.
void trace_components(const Published& before, Published& next) {
  std::map<uint64_t, Version> births;
  for (size_t column = 0; column < before.born.size(); ++column) {
    births[before.figures.columns[column].id] = before.born[column];
  }
  for (const Column& column : next.figures.columns) {
    const auto known = births.extract(column.id);
    next.born.push_back(known ? known.mapped() : next.version);
  }
  next.retired = before.retired;
  if (births.empty()) return;
  std::vector<Retired> retired = *before.retired;
  for (const auto& [id, born] : births) retired.push_back({id, born, next.version});
  if (retired.size() > kRememberedRetirements) {
    retired.erase(retired.begin(), retired.end() - kRememberedRetirements);
  }
  next.retired = Shared(std::move(retired));
}

// Some of the numbers that this history has surely published.
std::vector<Version> known_versions(const State& state) {
  std::vector<Version> known{state.later.first_of_level5.value_or(0)};
  for (const auto& [after, before] : state.later.jumps) known.push_back(before);
  for (const auto& [version, retained] : state.versions) known.push_back(version);
  if (const Published* latest = state.latest()) {
    known.insert(known.end(), latest->born.begin(), latest->born.end());
    for (const auto& [id, born, retired] : *latest->retired)
      known.insert(known.end(), {born, retired});
  }
  return known;
}

}  // namespace

State::Later State::Later::read(wire::Reader& reader) {
  Later later;
  boost::pfr::for_each_field(later, [&]<class Field>(Field& field) {
    if (!reader.rest().empty()) field = reader.get<Field>();
  });
  return later;
}

const Published* State::latest() const {
  return versions.empty() ? nullptr : &*versions.rbegin()->second.published;
}

bool State::may_be_skipped(Version version) const {
  const auto jump = later.jumps.upper_bound(version);
  if (jump != later.jumps.end() && jump->second < version) return true;
  if (version == 0 ||
      version >= std::min(least_version, later.first_of_level5.value_or(least_version)))
    return false;
  // Earlier jumps were not noted. None lies below a number that is too small to follow one.
  return std::ranges::none_of(known_versions(*this), [&](Version known) {
    return version == known || (version < known && known < kLeastGap);
  });
}

std::optional<uint64_t> State::window_end() const {
  if (retained_bins == 0 || versions.empty() || !settings) return std::nullopt;
  const std::optional<Key> start = latest()->figures.window_start;
  if (!start) return std::nullopt;
  return start->low + retained_bins * settings->schema.bin_seconds();
}

bool State::must_open_window() const {
  return has_window() && (retained_bins == 0 || later.window_is_short) &&
         roster.protocol() >= kLevel5;
}

uint64_t State::dropped_before(Version version) const {
  const uint64_t start = versions.empty() ? 0 : latest()->figures.window_start.value_or(Key()).low;
  const auto opened = later.opened_windows.upper_bound(version);
  return opened == later.opened_windows.end() ? start : std::max(start, opened->second);
}

bool State::is_saved_ahead() const {
  const Checkpoint& newest = catalog.newest();
  const auto is_of_later_version = [this](const Saved& saved) {
    return saved.checkpoint.version > latest_version();
  };
  return latest() != nullptr && (newest.through > latest()->through ||
                                 newest.window_start > latest()->figures.window_start ||
                                 std::ranges::any_of(catalog.checkpoints, is_of_later_version));
}

bool State::has_room_for_pin(Version version, const std::string& name) const {
  const auto is_pinned = [](const auto& retained) { return retained.second.pins > 0; };
  if (!versions.contains(version)) return false;
  if (pins.size() >= kPolicy.most_pins && !pins.contains(name)) return false;
  if (roster.protocol() >= kLevel5 &&
      pinned_bytes_with(*this, version, name) > kPolicy.most_pinned_bytes) {
    return false;
  }
  return versions.at(version).pins > 0 ||
         std::cmp_less(std::ranges::count_if(versions, is_pinned), kPolicy.most_pinned_versions);
}

bool State::has_stored_findings(Version version) const {
  const auto kept = later.kept.find(version);
  return kept != later.kept.end() && kept->second.back().has_findings();
}

bool State::must_rewrite(std::span<const Bundle> bundles,
                         std::span<const fragments::NodeSet> configurations) const {
  const auto safe = [&](const Bundle& bundle) { return is_safe(bundle.trusted(), configurations); };
  if (std::ranges::all_of(bundles, safe)) return false;
  const fragments::NodeSet present(*workers);
  return std::ranges::all_of(bundles, [&](const Bundle& bundle) {
    return bundle.receipt.holders.count_in(present) >= bundle.receipt.k;
  });
}

bool State::is_safe_to_change() const {
  const std::vector<fragments::NodeSet> configurations = roster.configurations();
  return catalog.is_safe(configurations) && std::ranges::none_of(later.kept, [&](const auto& kept) {
           return must_rewrite(kept.second, configurations);
         });
}

bool State::is_all_safe() const {
  const std::vector<fragments::NodeSet> configurations = roster.configurations();
  const auto safe = [&](const Bundle& bundle) { return is_safe(bundle.trusted(), configurations); };
  return !needs_repair &&
         std::ranges::all_of(later.kept | std::views::values | std::views::join, safe);
}

std::vector<fragments::Receipt> State::receipts() const {
  std::vector<fragments::Receipt> all = catalog.receipts();
  for (const Bundle& bundle : later.kept | std::views::values | std::views::join) {
    all.push_back(bundle.receipt);
  }
  return all;
}

bool State::is_worker(NodeId node) const { return std::ranges::binary_search(*workers, node); }

Shared<std::vector<NodeId>> State::heirs() const {
  if (later.spared.size() == 0) return workers;
  std::vector<NodeId> rest = *workers;
  std::erase_if(rest, [this](NodeId node) { return later.spared.contains(node); });
  return Shared(std::move(rest));
}

Relief State::relief_of(NodeId node) const {
  const auto found = relieved.find(node);
  return found == relieved.end() ? Relief::kNone : found->second;
}

size_t State::spared_members() const {
  return later.spared.size() + later.spared_away.count_in(roster.voters());
}

bool State::is_staying(NodeId node) const {
  const Member* member = roster.find(node);
  return member != nullptr && (is_worker(node) || member->booted_at > attempt) &&
         !is_stopping(node);
}

size_t State::tiles_of(NodeId node) const {
  if (latest() == nullptr) return 0;
  const partition::Placement& placement = *latest()->placement;
  size_t tiles = 0;
  for (size_t tile = 0; tile < placement.size(); ++tile) tiles += placement.owner(tile) == node;
  return tiles;
}

std::vector<fragments::ObjectId> State::inherited(NodeId node) const {
  const uint64_t booted_at = roster.members.at(node).booted_at;
  std::vector<fragments::ObjectId> objects;
  for (const fragments::Receipt& receipt : receipts()) {
    if (receipt.era < booted_at && receipt.holders.contains(node)) objects.push_back(receipt.id);
  }
  return objects;
}

bool State::is_degraded() const {
  const fragments::NodeSet voters = roster.voters();
  const size_t away = voters.size() - voters.count_in(fragments::NodeSet(*workers));
  return away * 2 > largest_minority(voters.size());
}

bool State::accepts(const fragments::Receipt& receipt) const {
  return receipt.k > 0 && receipt.era >= oldest_era &&
         is_safe(roster.vetted(receipt), roster.configurations());
}

bool State::accepts(const Publication& publication) const {
  return publication.attempt == attempt && publication.version == next_version() &&
         publication.through == catalog.last();
}

void State::apply(uint64_t index, const Record& record) {
  std::visit([&](const auto& chosen) { on(index, chosen); }, record);
}

void State::set_members(const std::vector<consensus::Member>& members) {
  for (const NodeId gone : roster.update(members)) {
    catalog.remove_holder(gone);
    for (Bundle& bundle : later.kept | std::views::values | std::views::join) {
      bundle.receipt.holders.erase(gone);
    }
  }
  review_catalog();
}

void State::on(uint64_t /*index*/, const Found& found) {
  if (!settings) settings = found.settings;
}

void State::on(uint64_t index, const Charter& charter) {
  if (settings) return;
  settings = charter.settings;
  for (auto& [id, member] : roster.members) {
    if (member.protocol == 0) member.protocol = charter.protocol;
  }
  on(index, charter.birth);
}

void State::on(uint64_t index, const Boot& boot) {
  const auto found = roster.members.find(boot.node);
  if (found == roster.members.end() || found->second.boot == boot.boot) return;
  if (boot.protocol < roster.protocol()) return;
  Member& member = found->second;
  member.url = boot.url;
  member.protocol = boot.protocol;
  member.boot = boot.boot;
  member.booted_at = index;
  member.audited = false;
  relieved.erase(boot.node);
}

void State::on(uint64_t /*index*/, const Audit& audit) {
  const auto found = roster.members.find(audit.node);
  if (found == roster.members.end() || found->second.boot != audit.boot) return;
  found->second.audited = true;
  std::vector<fragments::ObjectId> lost = audit.emptied ? inherited(audit.node) : audit.missing;
  std::ranges::sort(lost);
  for (Bundle& bundle : later.kept | std::views::values | std::views::join) {
    // Only those from before this boot, or a rotting disk would have all rewritten again and again.
    if (!lost.empty() && bundle.receipt.era < found->second.booted_at)
      bundle.doubted.insert(audit.node);
    if (std::ranges::binary_search(lost, bundle.receipt.id))
      bundle.receipt.holders.erase(audit.node);
  }
  if (catalog.mark_lost(audit.node, lost)) {
    found->second.repairing = true;
    review_catalog();
  }
}

void State::on(uint64_t index, const Attempt& next) {
  const std::vector<NodeId>& ids = next.workers;
  if (std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) return;
  if (!ids.empty() && ids.back() >= kMaxNodes) return;
  attempt = index;
  workers = Shared(next.workers);
  for (const NodeId node : later.spared.list()) later.spared_away.insert(node);
  for (const NodeId node : later.spared_away.list()) {
    if (is_worker(node) || roster.find(node) == nullptr) later.spared_away.erase(node);
  }
  later.spared = {};
  for (const NodeId node : later.once_spared.list()) {
    if (roster.find(node) == nullptr) later.once_spared.erase(node);
  }
  oldest_era = index;  // An abandoned checkpoint would otherwise fill the disks.
  if (roster.protocol() >= kLevel5 && settings && !settings->schema.is_flows() &&
      catalog.last() == 0 && versions.empty()) {
    later.atom = Atom::kSegment;
  }
}

// A version that gave one of them tiles may have come since the leader chose.
void State::on(uint64_t index, const SparingAttempt& next) {
  on(index, next.attempt);
  if (attempt != index || latest() == nullptr || roster.protocol() < kLevel5) return;
  for (const NodeId node : next.spared.list()) {
    const bool may_be_spared = tiles_of(node) == 0 || later.once_spared.contains(node);
    if (is_worker(node) && may_be_spared) later.spared.insert(node);
    if (!is_worker(node) && roster.find(node) != nullptr) later.spared_away.insert(node);
  }
  if (later.spared.size() == workers->size()) later.spared = {};
  for (const NodeId node : later.spared.list()) later.once_spared.insert(node);
}

void State::on(uint64_t /*index*/, const Sizing& sizing) {
  if (roster.protocol() >= kLevel5) later.sizing = sizing;
}

void State::on(uint64_t index, const Advance& advance) {
  if (advance.publish && accepts(*advance.publish)) publish(index, *advance.publish);
  for (const Offer& offer : advance.admit) {
    if (accepts(offer.receipt)) admit(offer);
  }
  for (auto pin = pins.begin(); pin != pins.end() && !advance.run_out.empty();) {
    const auto& [name, pinned] = *pin++;
    if (std::ranges::binary_search(advance.run_out, pinned.index)) on(index, Unpin{name});
  }
  for (const Version version : advance.expire) expire(version);
}

void State::on(uint64_t /*index*/, const Checkpoint& checkpoint) {
  const auto accepted = [this](const fragments::Receipt& receipt) { return accepts(receipt); };
  if (checkpoint.attempt != attempt || checkpoint.through < catalog.newest().through ||
      checkpoint.through > catalog.last() ||
      (checkpoint.receipts.empty() && !(checkpoint.overlay && checkpoint.overlay->empty())) ||
      checkpoint.receipts.size() != checkpoint.writers.size() ||
      !std::ranges::all_of(checkpoint.receipts, accepted)) {
    return;
  }
  Checkpoint vetted = checkpoint;
  for (fragments::Receipt& receipt : vetted.receipts) receipt = roster.vetted(receipt);
  // Just far enough to free what was dropped. Stripes that wait to be admitted are mostly newer.
  fragments::Era era = catalog.add(std::move(vetted), is_degraded() && !checkpoint.writers.empty());
  if (!checkpoint.cells) {
    // The record of an earlier release must void the very receipts that it voided then.
    const auto& oldest = catalog.checkpoints.front().checkpoint.receipts;
    era = oldest.empty() ? 0 : std::ranges::min(oldest, {}, &fragments::Receipt::era).era;
  }
  oldest_era = std::max(oldest_era, era);
  review_catalog();
}

void State::on(uint64_t index, const Discard& /*discard*/) { oldest_era = index; }

void State::on(uint64_t index, const Pin& pin) { on(index, PinVersion{latest_version(), pin}); }

void State::on(uint64_t index, const PinVersion& chosen) {
  const auto& [version, pin] = chosen;
  if (!has_room_for_pin(version, pin.name)) return;
  // A request that was delayed must not take a newer version from the one that overtook it.
  if (pins.contains(pin.name) && pins.at(pin.name).version > version) return;
  ++versions.at(version).pins;
  on(index, Unpin{pin.name});
  pins[pin.name] = {version, pin.duration, index};
}

void State::on(uint64_t /*index*/, const Keep& keep) {
  const auto accepted = [this](const Bundle& bundle) { return accepts(bundle.receipt); };
  if (!versions.contains(keep.version) || keep.bundles.empty() ||
      !std::ranges::all_of(keep.bundles, accepted)) {
    return;
  }
  std::vector<Bundle>& bundles = later.kept[keep.version] = keep.bundles;
  for (Bundle& bundle : bundles) bundle.receipt = roster.vetted(bundle.receipt);
}

void State::on(uint64_t /*index*/, const Unpin& unpin) {
  const auto pin = pins.extract(unpin.name);
  if (!pin || --versions.at(pin.mapped().version).pins > 0) return;
  // The workers hold the latest version's rows. It does not expire while a full disk refuses all
  // batches, and its copy may be what fills that disk.
  if (pin.mapped().version != latest_version() || latest()->attempt != attempt) return;
  const auto kept = later.kept.extract(latest_version());
  if (!kept) return;
  std::vector<fragments::ObjectId>& freed = later.freed;
  if (freed.size() > kRememberedCopies) freed.erase(freed.begin(), freed.end() - kRememberedCopies);
  for (const Bundle& bundle : kept.mapped()) freed.push_back(bundle.receipt.id);
}

void State::on(uint64_t /*index*/, const Refuse& refuse) { refusing = refuse.cause; }

void State::on(uint64_t /*index*/, const Leave& leave) {
  const auto stays = [&](const auto& member) {
    return member.first != leave.node && member.second.voter && !member.second.leaving;
  };
  if (roster.members.contains(leave.node) && std::ranges::any_of(roster.members, stays)) {
    roster.members[leave.node].leaving = true;
  }
}

void State::on(uint64_t /*index*/, const Prepare& prepare) {
  if (prepare.node && roster.find(*prepare.node) == nullptr) return;
  roster.changing = prepare.node;
  review_catalog();
}

void State::on(uint64_t index, const Retain& retain) {
  const uint64_t before = std::exchange(retained_bins, retain.bins);
  if (roster.protocol() < kLevel5) return;
  const bool is_longer = keeps_more(retain.bins, before);
  if ((has_window() || catalog.newest().window_start) && (before == 0 || is_longer)) {
    later.window_is_short = true;
  }
  // The workers may be about to drop cells that it now keeps.
  if (is_longer) restart_attempt(index);
}

void State::on(uint64_t index, const Skip& skip) {
  go_on_from(index, number_after(skip, next_version()));
}

void State::on(uint64_t index, const Renumber& renumber) {
  go_on_from(index, number_after(renumber, next_version()));
  findings::Book next = *findings;
  next.next_id = std::max(next.next_id, least_version);
  findings = Shared(std::move(next));
}

void State::on(uint64_t /*index*/, const Birth& birth) {
  if (awaits_birth()) later.born = birth.wall_seconds;
}

void State::go_on_from(uint64_t index, Version version) {
  least_version = version;
  // The workers may have staged rows under the number that is now skipped.
  restart_attempt(index);
}

void State::restart_attempt(uint64_t index) {
  if (attempt != 0) on(index, SparingAttempt{{*workers}, later.spared});
}

// While the stored findings are over their budget, the book gives up the older half of them.
std::vector<Version> State::choose_listed_versions() {
  for (;;) {
    std::vector<Version> listed;
    std::vector<Version> stored;
    for (const auto& [version, retained] : versions) {
      if (!lists_findings_of(version)) continue;
      listed.push_back(version);
      if (has_stored_findings(version)) stored.push_back(version);
    }
    if (findings::bytes_listed_in(*findings, stored) <= kPolicy.most_pinned_bytes) return listed;
    std::erase(stored, latest_version());
    if (stored.empty()) return listed;
    later.unlisted.insert(stored.begin(), stored.begin() + (stored.size() + 1) / 2);
  }
}

void State::on(uint64_t /*index*/, const Survey& survey) {
  if (survey.attempt != attempt) return;
  const std::vector<Version> readable = choose_listed_versions();
  findings::Book next = *findings;
  if (roster.protocol() >= kLevel5) next.next_id = std::max(next.next_id, least_version);
  next.apply(survey.update, next_version(), readable);
  if (roster.protocol() >= kLevel5) later.finding_details = Shared(next.details());
  findings = Shared(std::move(next));
}

void State::on(uint64_t index, const DetailedSurvey& detailed) {
  Survey survey = detailed.survey;
  findings::attach(detailed.details, survey.update.put);
  on(index, survey);
}

void State::on(uint64_t /*index*/, const Trust& trust) {
  std::set<std::string> next = known_good;
  for (const std::string& host : trust.remove) next.erase(host);
  next.insert(trust.add.begin(), trust.add.end());
  if (next.size() > findings::kPolicy.most_known_good) return;
  known_good = std::move(next);
  ++known_good_changes;
}

void State::on(uint64_t /*index*/, const Relieve& relieve) {
  const Member* member = roster.find(relieve.node);
  if (member == nullptr || member->boot != relieve.boot || is_stopping(relieve.node)) return;
  relieved[relieve.node] = relieve.relief;
}

void State::publish(uint64_t index, const Publication& publication) {
  const Published before = versions.empty() ? Published() : *latest();
  Published next{.version = publication.version,
                 .attempt = attempt,
                 .index = index,
                 .through = publication.through,
                 .batches = book.count,
                 .placement = publication.edits.empty()
                                  ? before.placement
                                  : Shared(before.placement->edited(publication.edits)),
                 .workers = heirs(),
                 .figures = publication.figures};
  trace_components(before, next);
  if (next.version > before.version + 1 && roster.protocol() >= kLevel5) {
    later.jumps[next.version] = before.version;
    book.renumber(before.version, next.version);
    findings::Book renumbered = *findings;
    renumbered.renumber(before.version, next.version);
    findings = Shared(std::move(renumbered));
  }
  versions[publication.version] = {.published = Shared(std::move(next))};
  pending_entries = 0;
  if (!later.first_of_level5 && roster.protocol() >= kLevel5)
    later.first_of_level5 = publication.version;
  if (publication.figures.window_start) return;
  later.window_is_short = false;
  if (const std::optional<Key> start = before.figures.window_start;
      start && roster.protocol() >= kLevel5) {
    std::erase_if(later.opened_windows,
                  [&](const auto& opened) { return opened.second <= start->low; });
    later.opened_windows[publication.version] = start->low;
  }
}

void State::admit(const Offer& offer) {
  Stripe stripe{
      .receipt = roster.vetted(offer.receipt), .writer = offer.writer, .degraded = is_degraded()};
  const Version oldest = versions.empty() ? 0 : versions.begin()->first;
  for (uint32_t place = 0; place < offer.batches.size(); ++place) {
    const BatchStub& batch = offer.batches[place];
    if (!book.admit(batch, next_version(), oldest)) {
      stripe.repeats.push_back(place);
      continue;
    }
    stripe.entries += batch.entries;
    counts.inexact |= batch.counts.inexact;
    counts.unknown |= batch.counts.unknown;
    counts.negative_squares += batch.counts.negative_squares;
  }
  if (stripe.repeats.size() == offer.batches.size()) return;
  pending_entries += stripe.entries;
  catalog.append(std::move(stripe));
}

void State::expire(Version version) {
  const auto expired = versions.find(version);
  if (expired == versions.end() || version == latest_version() || expired->second.pins > 0) return;
  versions.erase(expired);
  later.kept.erase(version);
  later.unlisted.erase(version);
}

void State::review_catalog() {
  const bool damaged = catalog.is_damaged();
  needs_repair = damaged || !catalog.is_safe(roster.configurations());
  if (damaged) return;
  for (auto& [id, member] : roster.members) member.repairing = false;
}

}  // namespace tidecp::ledger
