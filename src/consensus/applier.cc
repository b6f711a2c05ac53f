#include "consensus/applier.h"

#include "base/bytes.h"
#include "base/error.h"

namespace tidecp::consensus {
namespace {

constexpr size_t kLargeBytes = 1024;
constexpr char kPlain = 0;
constexpr char kCompressed = 1;

// A snapshot may be as large as the state that made it. This only bounds what a damaged frame can
// claim: a block of zstd takes at least 4 bytes, and gives at most 128 KiB.
constexpr size_t kMostGrowth = 32 << 10;

}  // namespace

Bytes pack(BytesView bytes) {
  return bytes.size() < kLargeBytes ? kPlain + Bytes(bytes) : kCompressed + compress(bytes);
}

Bytes unpack(BytesView packed) {
  if (packed.starts_with(kPlain)) return Bytes(packed.substr(1));
  if (packed.starts_with(kCompressed))
    return decompress(packed.substr(1), kMostGrowth * packed.size());
  throw Error(Code::kCorrupt, "a control record is packed in an unknown way");
}

void Applier::apply(const Log& log, Index commit) {
  if (const Snapshot& snapshot = *log.snapshot(); applied_ < snapshot.last.index) {
    applied_ = snapshot.last.index;
    has_records_ = true;
    machine_.restore(applied_, unpack(snapshot.state));
    machine_.set_members(applied_, snapshot.members);
    machine_.set_lineage(log.lineage_at(applied_));
  }
  while (applied_ < commit) {
    const Entry::Payload& payload = log.at(++applied_).payload;
    if (const auto* record = std::get_if<Bytes>(&payload)) {
      has_records_ = true;
      machine_.apply(applied_, unpack(*record));
    } else if (const auto* members = std::get_if<Members>(&payload)) {
      machine_.set_members(applied_, *members);
    } else if (std::holds_alternative<Founding>(payload)) {
      machine_.set_lineage(log.lineage_at(applied_));
    }
  }
}

}  // namespace tidecp::consensus
