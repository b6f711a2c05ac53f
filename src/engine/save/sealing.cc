#include "engine/save/sealing.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "base/timeline.h"
#include "engine/attempt/cell_totals.h"
#include "env/read_only_file.h"
#include "sealed/verify.h"
#include "sealed/writer.h"

namespace tidecp::engine {
namespace {

using ledger::Checkpoint;

// Reads an object no faster than the node's throttle allows.
class ThrottledFile final : public ReadOnlyFile {
 public:
  ThrottledFile(net::Rpc& rpc, std::shared_ptr<File> file) : rpc_(rpc), file_(std::move(file)) {}

  uint64_t size() override { return file_->size(); }
  Bytes read(uint64_t offset, size_t size) override {
    constexpr size_t kPieceBytes = 512 << 10;
    const auto take_turn = [this]() LOCKED {
      rpc_.throttle().take(2 * kPieceBytes);  // It comes by a relay.
      return rpc_.throttle().is_limited();
    };
    Bytes bytes;
    for (; size > kPieceBytes && offset < file_->size() && locked(rpc_.env(), take_turn);
         offset += kPieceBytes, size -= kPieceBytes) {
      bytes += file_->read(offset, kPieceBytes);
    }
    return bytes.empty() ? file_->read(offset, size) : bytes + file_->read(offset, size);
  }
  std::vector<Bytes> read_many(std::span<const ByteRange> ranges) override {
    return file_->read_many(ranges);
  }

 private:
  net::Rpc& rpc_;
  const std::shared_ptr<File> file_;
};

// Collective. Whether `work` threw on no member.
bool all_succeed(const Attempt& attempt, Team& team, absl::FunctionRef<void()> work) {
  double failures = 0;
  try {
    work();
  } catch (const Error& error) {
    attempt.env().locked([&]() LOCKED { attempt.insist_on_current(); });
    spdlog::warn("could not seal cells: {}", error.what());
    failures = 1;
  }
  team.sum({&failures, 1});
  return failures == 0;
}

bool has_cells(const tensor::CellStore& store, tensor::Times times) {
  const std::map<Key, int64_t> bins = store.nonzeros_by_time();
  return bins.lower_bound(times.first) != bins.upper_bound(times.last);
}

// Throws unless the file has the count and the digest of each tile's cells. No page spans two
// tiles.
void expect_cells_of(const tensor::CellStore& store, tensor::Times times,
                     const sealed::Reader& file) {
  const std::vector<tensor::Labels> labels = store.labels();
  parallel_for(store.tiles().size(), [&](size_t i, int /*slot*/) {
    tensor::Tile tile = store.tiles()[i];
    tile.keep_times(times, labels);
    sealed::Totals filed;
    for (const uint32_t page : file.pages_meeting(tile.range)) filed += file.page_totals(page);
    if (filed.digest != tile.digest() || std::cmp_not_equal(filed.nonzeros, tile.nonzeros())) {
      throw Error(Code::kConflict, "a sealed file differs from the cells that it was to replace");
    }
  });
}

// A file needs no bounds between its tiles, and the ledger holds this list for hours.
std::vector<Checkpoint::Tile> join_neighbours(std::span<const Checkpoint::Tile> tiles) {
  std::vector<Checkpoint::Tile> joined;
  for (const Checkpoint::Tile& tile : tiles) {
    if (joined.empty() || joined.back().writer != tile.writer) joined.push_back(tile);
    joined.back().range.last = tile.range.last;
  }
  return joined;
}

}  // namespace

std::optional<FileHold> write_files(const Attempt& attempt, Team& team, const Share& share,
                                    Checkpoint& checkpoint) {
  const Site& site = attempt.site;
  const auto insist = [&]() LOCKED { attempt.insist_on_current(); };
  std::shared_ptr<const FileCache::Draft> draft;
  timeline::Phase phase("seal: write", attempt.number, checkpoint.through);
  const auto write = [&] {
    if (!has_cells(share.store, checkpoint.times)) return;
    try {
      draft = site.files.write(share.store, checkpoint.times, insist);
    } catch (const Error& error) {
      if (error.code() != Code::kIo && error.code() != Code::kFull) throw;
      // The coded copy is written around a bad disk, and frees more memory than this takes.
      spdlog::warn("drafting a sealed file in memory, since the disk failed: {}", error.what());
      const std::shared_ptr<File> file = objects::file_of({});
      draft = std::make_shared<FileCache::Draft>(FileCache::Draft{
          sealed::write_file(*file, share.store, checkpoint.times, site.options.files.format),
          file});
    }
  };
  std::optional<ledger::SealedFile> mine;
  FileHold hold;
  const auto code_and_check = [&] {
    phase.go_on_to("seal: code");
    const objects::Files files = draft ? objects::Files{draft->file} : objects::Files();
    const std::vector<objects::Extent> extents = site.objects.write_together(team, files, insist);
    phase.go_on_to("seal: check");
    if (!draft) return;
    // The coded copy is the one that counts, and the local one may have rotted on its way there.
    hold.coded = site.objects.open(extents.at(0));
    const sealed::Reader coded(std::make_shared<ThrottledFile>(site.rpc, hold.coded),
                               draft->identity);
    sealed::verify_checksums(coded);
    mine = {attempt.self(), draft->identity, extents[0], count_labels(coded)};
    hold.local = site.files.open(*mine);
    expect_cells_of(share.store, checkpoint.times, coded);
  };
  if (!all_succeed(attempt, team, write) || !all_succeed(attempt, team, code_and_check)) {
    return std::nullopt;
  }

  checkpoint.files.clear();
  for (const auto& file : team.gather(mine)) {
    if (file) checkpoint.files.push_back(*file);
  }
  const CellTotals all = CellTotals::of_team(team, share.store);
  checkpoint.tensor = {static_cast<uint64_t>(all.nonzeros), all.digest, all.energy};
  if (team.is_root()) checkpoint.tiles = join_neighbours(checkpoint.tiles);
  return hold;
}

}  // namespace tidecp::engine
