#include "node/pin_reader.h"

#include <absl/cleanup/cleanup.h>

FILE_RUNS_LOCKED

namespace tidecp::node {
namespace {

// A share is read whole only if that leaves a node within this part of its limit. It takes up to
// so many times its stored size.
constexpr double kMostMemory = 0.85;
constexpr uint64_t kReadBytesPerStored = 4;

constexpr uint64_t kCachedFindingBytes = uint64_t{1} << 30;

constexpr Duration kAfterFailure = 3s;

void check_format(wire::Reader& reader) {
  reader.format("a pinned version", kPinFormat, kPinFormat);
}

PinnedShares decode_shares(Env& env, BytesView bytes) {
  return unlocked(env, [&] {
    wire::Reader reader(bytes);
    check_format(reader);
    return wire::decode<PinnedShares>(reader.rest());
  });
}

}  // namespace

PinReader::PinReader(const engine::Site& site, uint64_t memory_limit_bytes)
    : site_(site),
      env_(site.rpc.env()),
      state_(site.ledger.state()),
      memory_limit_bytes_(memory_limit_bytes == 0 ? UINT64_MAX : memory_limit_bytes),
      cache_bytes_(std::min(memory_limit_bytes_ / 50, kCachedFindingBytes)) {
  site.holder.fall_back_on(
      {.has =
           [this](const versions::Holding& share) {
             return state_.kept.versions.contains(share.version) &&
                    state_.versions.retained.at(share.version).published->attempt == share.attempt;
           },
       .read = [this](const versions::Holding& share) { return read(share); },
       .is_away = [this](NodeId node) { return !state_.is_worker(node); },
       .fits = std::bind_front(&PinReader::fits, this),
       .scan = std::bind_front(&PinReader::scan, this)});
}

factors::Rows PinReader::read(const versions::Holding& share) const {
  return decode_shares(env_, read_bundle(share.version, share.owner))[share.owner];
}

bool PinReader::fits(const versions::Holding& share) const {
  const uint64_t stored = find_bundle(share.version, share.owner).segments * kPinSegmentBytes;
  return env_.memory_bytes() + kReadBytesPerStored * stored <= kMostMemory * memory_limit_bytes_;
}

void PinReader::scan(const versions::Holding& share, versions::Vault::Take take) const {
  const fragments::Receipt receipt = find_bundle(share.version, share.owner);
  size_t segment = 0;
  wire::Stream stream([&] {
    if (segment == receipt.segments) return Bytes();
    return locked(env_, [&] { return read_segment(share.version, receipt, segment++); });
  });
  env_.unlocked([&] {
    check_format(stream.reader(kPinSegmentBytes));
    for (auto shares = stream.get<size_t>(); shares > 0; --shares) {
      if (stream.get<NodeId>() == share.owner) return factors::Rows::read_in_pieces(stream, take);
      factors::Rows::read_in_pieces(stream, [](const factors::Rows&) {});
    }
  });
}

ledger::FindingExcerpt PinReader::read_findings(Version version) const {
  const Bytes bytes = read_bundle(version, ledger::Bundle::kFindings);
  return unlocked(env_, [&] { return wire::decode<ledger::FindingExcerpt>(bytes); });
}

// One read at a time. Those who wait hold threads that the latest version's readers need too, so a
// failure answers all of them.
Shared<findings::Book> PinReader::findings_of(Version version) {
  const auto cached = [&] { return std::ranges::find(books_, version, &Cached::version); };
  read_findings_->wait_until(kNever,
                             [&] { return !is_reading_findings_ || cached() != books_.end(); });
  if (const auto found = cached(); found != books_.end()) {
    books_.splice(books_.begin(), books_, found);
    return found->book;
  }
  if (failure_ && env_.now() < failed_at_ + kAfterFailure) throw Error(*failure_);
  is_reading_findings_ = true;
  const absl::Cleanup done = [this] {
    is_reading_findings_ = false;
    read_findings_->notify();
  };
  try {
    const Shared<findings::Book> book = read_findings(version).book;
    books_.push_front({version, book->bytes_kept_for({&version, 1}), book});
  } catch (const Error& error) {
    if (error.code() != Code::kUnavailable) throw;
    failure_ = Error(Code::kUnavailable, "stored findings cannot be read now: {}", error.what());
    failed_at_ = env_.now();
    throw;
  }
  uint64_t bytes = 0;
  books_.remove_if([&](const Cached& it) {
    return (bytes += it.bytes) > cache_bytes_ && it.version != version;
  });
  return books_.front().book;
}

fragments::Receipt PinReader::find_bundle(Version version, NodeId owner) const {
  if (!state_.kept.versions.contains(version))
    throw Error(Code::kGone, "version {} has expired", version);
  const std::vector<ledger::Bundle>& bundles = state_.kept.versions.at(version);
  const auto found = std::ranges::lower_bound(bundles, owner, {}, &ledger::Bundle::last_owner);
  if (found == bundles.end() || (found->has_findings() && owner != found->last_owner)) {
    throw Error(Code::kGone, "node {} had no rows", owner);
  }
  return found->receipt;
}

Bytes PinReader::read_bundle(Version version, NodeId owner) const {
  const fragments::Receipt receipt = find_bundle(version, owner);
  Bytes bytes;
  bytes.reserve(receipt.segments * kPinSegmentBytes);
  for (size_t segment = 0; segment < receipt.segments; ++segment) {
    bytes += read_segment(version, receipt, segment);
  }
  return bytes;
}

Bytes PinReader::read_segment(Version version, const fragments::Receipt& receipt,
                              size_t segment) const {
  for (const auto& [node, member] : state_.roster.members) {
    if (!state_.is_worker(node)) site_.log.doubt(node);
  }
  try {
    return site_.log.read(receipt, segment);
  } catch (const Error& error) {
    // The copy may have been replaced meanwhile, or its holders may be starting.
    const auto kept = state_.kept.versions.find(version);
    if (kept == state_.kept.versions.end()) throw;
    const auto is_same_and_lost = [&](const ledger::Bundle& bundle) {
      return bundle.receipt.id == receipt.id && bundle.receipt.holders.size() < receipt.k;
    };
    if (std::ranges::any_of(kept->second, is_same_and_lost)) throw;
    throw Error(Code::kUnavailable, "version {} cannot be read now: {}", version, error.what());
  }
}

}  // namespace tidecp::node
