#include "objects/store.h"

#include "env/read_only_file.h"
#include "fragments/writer.h"
#include "objects/coder.h"
#include "objects/dealer.h"
#include "objects/decoder.h"
#include "objects/repairer.h"
#include "objects/scrub.h"
#include "objects/sweeper.h"

namespace tidecp::objects {
namespace {

constexpr size_t kReadsAtOnce = 8;

// How many bytes a node's disk would still take.
struct AskRoom {
  static constexpr net::MessageKind kKind = 98;
  static constexpr Lane kLane = Lane::kControl;
  using Reply = uint64_t;
};

class BytesFile final : public File {
 public:
  explicit BytesFile(Bytes bytes) : bytes_(std::move(bytes)) {}

  uint64_t size() override { return bytes_.size(); }
  Bytes read(uint64_t offset, size_t size) override {
    return bytes_.substr(std::min<uint64_t>(offset, bytes_.size()), size);
  }
  void write(uint64_t offset, BytesView bytes) override {
    truncate(std::max(size(), offset + bytes.size()));
    bytes.copy(&bytes_[offset], bytes.size());
  }
  void truncate(uint64_t size) override { bytes_.resize(size); }
  void reserve(uint64_t /*size*/) override {}
  void sync() override {}

 private:
  Bytes bytes_;
};

class ExtentFile final : public ReadOnlyFile {
 public:
  using Read = std::function<std::vector<Bytes>(std::span<const ByteRange>)>;

  ExtentFile(Extent extent, Uses::Use use, Read read)
      : extent_(extent), use_(std::move(use)), read_(std::move(read)) {}

  uint64_t size() override { return extent_.bytes; }
  Bytes read(uint64_t offset, size_t size) override {
    return std::move(read_many(std::array{ByteRange{offset, size}}).front());
  }
  std::vector<Bytes> read_many(std::span<const ByteRange> ranges) override {
    std::vector<ByteRange> in_object;
    for (const ByteRange& range : ranges) {
      const uint64_t offset = std::min(range.offset, extent_.bytes);
      in_object.push_back({extent_.offset + offset, std::min(range.size, extent_.bytes - offset)});
    }
    return read_(in_object);
  }

 private:
  const Extent extent_;
  const Uses::Use use_;
  const Read read_;
};

uint64_t bytes_of(std::span<const Source> sources) {
  uint64_t bytes = 0;
  for (const Source& source : sources) bytes += source.bytes;
  return bytes;
}

std::vector<Extent> extents_of(ObjectId object, uint64_t offset, std::span<const Source> sources) {
  std::vector<Extent> extents;
  for (const Source& source : sources) {
    extents.push_back({object, offset, source.bytes});
    offset += source.bytes;
  }
  return extents;
}

}  // namespace

struct Store::Parts {
  Site site;
  fragments::Options disk;
  Shelf shelf{site.env(), site.rpc.self(), disk.reserve_bytes, site.policy.sync_bytes};
  Reader reader{site};
  Decoder decoder{site};
  Coder coder{site, reader};
  Repairer repairer{site};
  Sweeper sweeper{site, shelf};

  void serve_shelf();
  std::vector<Source> offer(const Files& files);
  Receipt plan(uint64_t bytes, const Failures& failures) const;
  ObjectId write(const std::vector<Source>& sources, const Insist& insist);
  std::vector<Bytes> read(ObjectId object, std::span<const ByteRange> ranges);
};

void Store::Parts::serve_shelf() {
  site.rpc.serve<Get>([this](NodeId, const Get& get) { return shelf.get(get.fragments); },
                      kReadsAtOnce);
  site.rpc.serve<AskRoom>([this](NodeId, AskRoom) {
    const uint64_t free = site.env().disk().free_bytes();
    return free - std::min(free, disk.reserve_bytes);
  });
  site.rpc.serve<Check>(
      [this](NodeId, const Check& check) { return shelf.check(check.fragment, check.span, true); });
  site.rpc.serve<Put>([this](NodeId, const Put& put) {
    shelf.put(put.fragment, put.era, put.chunks);
    return true;
  });
  site.rpc.serve<Finish>([this](NodeId, const Finish& finish) {
    Finish::Reply whole;
    for (const Fragment& fragment : finish.fragments) {
      if (finish.boot == site.boot && shelf.finish(fragment)) whole.push_back(fragment.id);
    }
    return whole;
  });
}

std::vector<Source> Store::Parts::offer(const Files& files) {
  std::vector<Source> sources;
  site.env().locked([&] {
    for (const std::shared_ptr<File>& file : files) sources.push_back(coder.offer(file));
  });
  return sources;
}

// The nodes that have failed before are left out.
Receipt Store::Parts::plan(uint64_t bytes, const Failures& failures) const {
  fragments::Targets targets = site.targets();
  for (fragments::Target& target : targets.nodes)
    target.up &= !failures.nodes.contains(target.node);
  Receipt receipt = fitted(widest_code(targets), bytes, site.policy);
  if (!is_majority(receipt.holders, targets)) {
    const bool full = is_majority(receipt.holders | failures.full, targets);
    throw Error(full ? Code::kFull : Code::kUnavailable, "only {} of {} nodes {}",
                receipt.holders.size(), targets.nodes.size(),
                full ? "have room on their disks" : "can store an object");
  }
  receipt.id = {site.env().random()};
  return receipt;
}

// Each try has fewer nodes and a smaller k, and at k = 1 any majority is safe.
ObjectId Store::Parts::write(const std::vector<Source>& sources, const Insist& insist) {
  for (Failures failures;;) {
    const fragments::Targets targets = site.targets();
    const Uses::Use use = site.uses.write(targets.era);
    Job job{plan(bytes_of(sources), failures), sources};
    Dealer(site, targets, {}).run({&job, 1}, insist);
    if (job.error) throw Error(*job.error);
    if (!job.is_hopeless(targets.configurations)) {
      site.ledger.propose(ledger::AddObject{job.receipt.id, job.receipt});
      if (site.state().objects.contains(job.receipt.id)) return job.receipt.id;
      throw Error(Code::kUnavailable, "the cluster changed while an object was written");
    }
    failures.add(job.failures);
  }
}

// A failure may only mean that this node has not yet heard of the object's newest receipt.
std::vector<Bytes> Store::Parts::read(ObjectId object, std::span<const ByteRange> ranges) {
  const ledger::ObjectBook& book = site.state().objects;
  if (!book.contains(object)) site.ledger.confirm();
  while (book.contains(object)) {
    const Receipt receipt = book.receipts.at(object);
    for (const ByteRange& range : ranges) {
      if (range.offset + range.size > receipt.bytes) {
        throw Error(Code::kCorrupt, "object {:x} has only {} bytes", object.value, receipt.bytes);
      }
    }
    std::string cause;
    try {
      return reader.read(receipt, ranges);
    } catch (const Error& error) {
      cause = error.what();
    }
    site.ledger.confirm();
    if (book.contains(object) && book.receipts.at(object) == receipt) {
      throw Error(Code::kUnavailable, "{}", cause);
    }
  }
  throw Error(Code::kGone, "object {:x} has been freed", object.value);
}

Store::Store(net::Rpc& rpc, ledger::Ledger& ledger, BootId boot, const fragments::Options& disk,
             const Policy& policy)
    : parts_(new Parts{{rpc, ledger, boot, policy}, disk}) {}

Store::~Store() = default;

void Store::limit_decoding(std::function<double()> budget_bytes) {
  parts_->site.decoding_budget = std::move(budget_bytes);
}

void Store::start() {
  Parts& parts = *parts_;
  parts.shelf.load();
  parts.serve_shelf();
  parts.repairer.start();
  parts.sweeper.start();
  if (parts.disk.scrub_bytes_per_second == 0) return;
  parts.site.env().spawn(
      [&parts] { scrub_forever(parts.site, parts.shelf, parts.disk.scrub_bytes_per_second); });
}

std::vector<Extent> Store::write(const Files& files, const Insist& insist) {
  SoloTeam team(parts_->site.rpc.self());
  return write_together(team, files, insist);
}

std::vector<Extent> Store::write_together(Team& team, const Files& mine, const Insist& insist) {
  struct Outcome {
    ObjectId object;
    std::vector<uint64_t> offsets;  // By seat.
    std::optional<std::pair<Code, std::string>> failure;
  };
  const std::vector<Source> own = parts_->offer(mine);
  std::vector<Source> all;
  Outcome outcome;
  for (uint64_t offset = 0; const std::vector<Source>& sources : team.gather(own)) {
    outcome.offsets.push_back(std::exchange(offset, offset + bytes_of(sources)));
    all.insert(all.end(), sources.begin(), sources.end());
  }
  try {
    if (team.is_root()) {
      outcome.object = locked(parts_->site.env(), [&] { return parts_->write(all, insist); });
    }
  } catch (const Error& error) {
    outcome.failure = {error.code(), error.what()};
  }
  outcome = team.agree(outcome);
  if (outcome.failure) throw Error(outcome.failure->first, "{}", outcome.failure->second);
  return extents_of(outcome.object, outcome.offsets.at(team.seat()), own);
}

// Any node may take the pieces, so the plan cannot learn of full disks from a try that failed.
// If most lack the room, put() says so, since the object may be stored already.
Receipt Store::plan(uint64_t bytes) const {
  const Site& site = parts_->site;
  Receipt planned = parts_->plan(bytes, {});
  std::vector<std::pair<NodeId, AskRoom>> requests;
  for (const NodeId node : planned.holders.list()) requests.emplace_back(node, AskRoom{});
  Failures failures;
  const auto rooms =
      call_all(site.rpc, site.is_away_since(planned.era), std::move(requests), failures);
  for (;; planned = parts_->plan(bytes, failures)) {
    const uint64_t needed = planned.segments * (chunk_bytes(planned) + sizeof(uint64_t));
    for (const auto& [node, room] : rooms) {
      if (room < needed) failures.nodes.insert(node);
    }
    const NodeSet takers = planned.holders - failures.nodes;
    if (takers == planned.holders || !is_majority(takers, site.targets())) return planned;
  }
}

uint64_t Store::piece_bytes(const Receipt& planned) const {
  return span_segments(planned, parts_->site.policy) * segment_bytes(planned);
}

bool Store::put(const Receipt& planned, uint64_t offset, Bytes piece) {
  Span span{static_cast<uint32_t>(offset / segment_bytes(planned))};
  const bool is_last = offset + piece.size() == planned.bytes;
  span.count = is_last ? planned.segments - span.first : piece.size() / segment_bytes(planned);
  if (const ByteRange range = range_of(planned, span);
      range.offset != offset || range.size != piece.size()) {
    throw Error(Code::kInvalid, "a piece must be whole segments of its object");
  }
  Job job{planned};
  job.leave_out(parts_->coder.send(planned, span, std::move(piece)));
  if (!job.is_hopeless(parts_->site.state().roster.configurations())) return true;
  const bool others_suffice = is_majority(job.receipt.holders, parts_->site.targets());
  if (job.failures.full.size() == 0 || others_suffice) return false;
  throw Error(Code::kFull, "the disk of node {} is full", job.failures.full.list().front());
}

bool Store::finish(ObjectId object, const Receipt& planned) {
  Site& site = parts_->site;
  Job job{planned};
  Dealer(site, site.targets(), {}).finish({&job, 1});
  site.ledger.propose(ledger::AddObject{object, job.receipt});
  return site.state().objects.contains(object);
}

std::shared_ptr<File> Store::open(Extent extent) {
  const auto read = [parts = parts_.get(), extent](std::span<const ByteRange> ranges) {
    return locked(parts->site.env(), [&] { return parts->read(extent.object, ranges); });
  };
  return std::make_shared<ExtentFile>(extent, parts_->site.uses.read(extent.object), read);
}

std::vector<ObjectId> Store::audit() const {
  std::vector<ObjectId> lacking;
  for (const Receipt& receipt : std::views::values(parts_->site.state().objects.receipts)) {
    if (receipt.holders.contains(parts_->site.rpc.self()) &&
        !parts_->shelf.holds(Fragment::of(receipt))) {
      lacking.push_back(receipt.id);
    }
  }
  std::ranges::sort(lacking);
  return lacking;
}

void Store::proofread() {
  const auto receipts = parts_->site.state().objects.receipts;  // They may change during a read.
  for (const Receipt& receipt : std::views::values(receipts)) {
    const Fragment fragment = Fragment::of(receipt);
    if (parts_->shelf.holds(fragment)) parts_->shelf.check(fragment, {0, fragment.chunks}, false);
  }
}

std::shared_ptr<File> file_of(Bytes bytes) { return std::make_shared<BytesFile>(std::move(bytes)); }

}  // namespace tidecp::objects
