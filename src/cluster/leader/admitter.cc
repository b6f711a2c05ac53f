#include "cluster/leader/admitter.h"

#include <spdlog/spdlog.h>

#include "cluster/leader/limits.h"
#include "cluster/ledger/producers.h"
#include "cluster/ledger/safety.h"

namespace tidecp::leader {
namespace {

constexpr size_t kMostOffers = 16'384;
constexpr size_t kMostBatchesInRecord = 8192;

// While lost tiles are rebuilt, batches are still acknowledged, up to this many versions' worth.
constexpr uint64_t kBacklogVersions = 4;

// An offer that is too large to go beside a refresh waits this long for its end.
constexpr Duration kLongestWait = 4s;

// A node counts as a writer of a load for this long after its last offer.
constexpr Duration kWriterMemory = 10s;

// By then the root has made room for large offers, if it will at all.
constexpr Duration kWaitForMoreRoom = 2500ms;

}  // namespace

Admitter::Admitter(net::Rpc& rpc, ledger::Ledger& ledger, const Reports& reports,
                   uint64_t round_entries, std::optional<Duration> freshness)
    : env_(rpc.env()),
      ledger_(ledger),
      reports_(reports),
      round_entries_(round_entries),
      freshness_(freshness),
      wake_(env_.make_signal()),
      gathering_(rpc, [this] { wake_->notify(); }) {
  rpc.on<ledger::PleaseAdmit>([this](NodeId, ledger::PleaseAdmit request) {
    if (offers_.size() >= kMostOffers || !offered_.insert(request.offer.receipt.id).second) return;
    const uint64_t entries = request.offer.entries();
    offered_entries_ += entries;
    offers_.push_back({std::move(request.offer), entries, env_.now()});
    pace_.note_offer(env_.now());
    offered_at_[offers_.back().offer.writer] = env_.now();
    // While it rests, one more offer can only make it rest longer.
    if (!resting_ || is_invited() || offered_entries_ >= version_entries()) wake_->notify();
  });
  rpc.on<ledger::PleasePublish>([this](NodeId, ledger::PleasePublish request) {
    if (!ledger_.state().accepts(request.publication)) return;
    publication_ = std::move(request.publication);
    wake_->notify();
  });
  rpc.on<ledger::PleaseAdmitMore>([this](NodeId, ledger::PleaseAdmitMore request) {
    more_ = request;
    wake_->notify();
  });
  rpc.on<ledger::VersionIsHeld>([this](NodeId, ledger::VersionIsHeld held) {
    if (!held_.most_pending || held_.version != held.version) held_since_ = env_.now();
    held_ = held;
    wake_->notify();
  });
}

void Admitter::start() {
  env_.spawn([this] { advance_forever(); });
}

void Admitter::advance_forever() {
  consensus::Consensus& consensus = ledger_.consensus();
  for (;;) {
    if (!consensus.is_leader()) {
      ledger_.wait_until(kNever, [&] { return consensus.is_leader(); });
    }
    const ledger::Advance advance = compose();
    if (!advance.publish && advance.admit.empty() && advance.expire.empty() &&
        advance.run_out.empty()) {
      if (const auto turn_away = next_turn_away()) propose(*turn_away);
      const Time due = next_admission();
      resting_ = !offers_.empty() && env_.now() < due;
      wake_->wait(resting_ ? due : env_.now() + 100ms);
      continue;
    }
    gather_after(advance.admit);
    propose(advance);
    for (const ledger::Offer& offer : advance.admit) offered_.erase(offer.receipt.id);
  }
}

Time Admitter::next_admission() const {
  return std::max(pace_.next_admission(freshness()), gathering_.awaited_until());
}

// A full admission comes as soon as it can, so the leader must see what is left of a backlog.
void Admitter::gather_after(std::span<const ledger::Offer> admitted) {
  uint64_t entries = 0;
  for (const ledger::Offer& offer : admitted) entries += offer.entries();
  if (entries >= version_entries() * 7 / 8 || admits_ahead()) return;
  const std::optional<Time> due = pace_.foreseen_admission(freshness());
  if (admitted.empty() || !due) return;
  gathering_.begin(admitted, *due, version_entries() / 2, freshness() / 4);
}

void Admitter::propose(const ledger::Record& record) {
  try {
    ledger_.propose_as_leader(ledger_.consensus().term(), record);
  } catch (const Error& error) {
    spdlog::debug("could not advance: {}", error.what());  // The senders will ask again.
  }
}

ledger::Advance Admitter::compose() {
  const Time now = env_.now();
  ledger::Advance advance{.publish = std::exchange(publication_, {})};
  if (advance.publish && !ledger_.state().accepts(*advance.publish)) advance.publish.reset();
  if (advance.publish) pace_.note_publication(now, freshness());

  if (!offers_.empty()) {
    const bool open = may_admit(advance.publish.has_value());
    const bool is_beside = !advance.publish && now >= next_admission();
    const std::optional<uint64_t> room = is_beside ? room_beside_refresh() : std::nullopt;
    if ((open || room) && ledger::Safety(ledger_.state()).may_write()) {
      advance.admit = take_offers(open ? UINT64_MAX : *room);
    }
  }

  if (now >= next_expiry_) {
    advance.expire = ledger_.expired_versions();
    advance.run_out = ledger_.expired_pins();
    next_expiry_ = now + 1s;
  }
  return advance;
}

// The oldest that fit, up to a version's worth.
std::vector<ledger::Offer> Admitter::take_offers(uint64_t most_entries) {
  std::vector<ledger::Offer> taken;
  uint64_t entries = 0;
  size_t batches = 0;
  auto [quota, ahead] = quotas();
  for (auto next = offers_.begin();
       next != offers_.end() && entries < version_entries() && batches < kMostBatchesInRecord;) {
    uint64_t& own = ahead[next->offer.writer];
    if (next->entries > most_entries - entries || (own > 0 && own + next->entries > quota)) {
      ++next;
      continue;
    }
    own += next->entries;
    entries += next->entries;
    batches += next->offer.batches.size();
    taken.push_back(std::move(next->offer));
    next = offers_.erase(next);
  }
  if (batches > 0) pace_.note_admission(env_.now(), batches);
  offered_entries_ -= entries;
  return taken;
}

// What a load may have admitted ahead is divided among its writers. The fast ones would take it all
// as soon as a step begins, and the senders of the others would fall behind by hours of the stream.
Admitter::Quotas Admitter::quotas() {
  if (!admits_ahead()) return {};
  std::erase_if(offered_at_,
                [&](const auto& it) { return it.second < env_.now() - kWriterMemory; });
  Quotas quotas{more_.most_ahead.value / std::max<size_t>(offered_at_.size(), 1)};
  const ledger::Catalog& catalog = ledger_.state().catalog;
  for (ledger::StripeNumber number = more_.after + 1; number <= catalog.last(); ++number)
    quotas.ahead[catalog.stripe(number).writer] += catalog.stripe(number).entries;
  return quotas;
}

// In entries. It is unset unless the next version waits for a long refresh.
std::optional<uint64_t> Admitter::room_beside_refresh() const {
  const ledger::State& state = ledger_.state();
  if (!held_.most_pending || held_.attempt != state.work.attempt ||
      held_.version != state.next_version()) {
    return std::nullopt;
  }
  const uint64_t room =
      *held_.most_pending - std::min(*held_.most_pending, state.backlog.pending_entries);
  // Any part of a load would void the first version's refresh, and the rest be refused all the
  // same.
  return state.latest() == nullptr && offered_entries_ > room ? 0 : room;
}

std::optional<ledger::TurnAway> Admitter::next_turn_away() {
  const std::optional<uint64_t> room = room_beside_refresh();
  if (!room) return std::nullopt;
  const ledger::State& state = ledger_.state();
  const auto is_admitted = [&](const auto& batch) { return ledger_.producers().has(batch.id); };
  std::erase_if(offers_, [&](const Waiting& one) {
    if (state.accepts(one.offer) && !std::ranges::all_of(one.offer.batches, is_admitted)) {
      return false;
    }
    offered_.erase(one.offer.receipt.id);
    offered_entries_ -= one.entries;
    return true;
  });
  const auto is_overdue = [&](const Waiting& one) {
    return one.entries > *room &&
           env_.now() >= std::max(one.since + kLongestWait, held_since_ + kWaitForMoreRoom);
  };
  const std::optional<uint64_t> queue = state.overload.queue_entries(state);
  const bool has_more_room = queue && *room > 2 * *queue;
  if (!has_more_room && std::ranges::none_of(offers_, is_overdue)) return std::nullopt;
  return ledger::TurnAway{held_.attempt, held_.version, *room};
}

bool Admitter::is_invited() const {
  const ledger::State& state = ledger_.state();
  const ledger::Catalog& catalog = state.catalog;
  if (more_.attempt != state.work.attempt || more_.after <= state.published_through()) return false;
  return more_.after == catalog.last() ||
         (catalog.saved_through <= more_.after && more_.after < catalog.last() &&
          catalog.entries(more_.after, catalog.last()) < more_.most_ahead.value);
}

// An admission makes the version under way stale, so it normally waits for that to be published.
bool Admitter::may_admit(bool publishing) const {
  const ledger::State& state = ledger_.state();
  if (state.work.attempt == 0) return false;
  if (!publishing && is_invited()) {
    return offered_entries_ >= more_.least_entries.value.value_or(0) ||
           to_seconds(env_.now() - offers_.front().since) >=
               more_.pause_seconds.value.value_or(HUGE_VAL);
  }
  if (env_.now() < next_admission() && offered_entries_ < version_entries()) {
    return false;
  }
  if (publishing || state.catalog.last() == state.published_through()) return true;
  const auto root = reports_.find(state.work.workers->front());
  const bool published = state.latest() != nullptr && state.latest()->attempt == state.work.attempt;
  return !published && root != reports_.end() && root->second.recovering &&
         state.backlog.pending_entries < kBacklogVersions * version_entries();
}

}  // namespace tidecp::leader
