#include "history/pack_writer.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "env/discard.h"
#include "sealed/search.h"
#include "sealed/verify.h"

namespace tidecp::history {
namespace {

constexpr std::string_view kDraftPrefix = "history-draft-";
constexpr size_t kDraftDigits = 16;
constexpr uint64_t kMostUsualBytesPerCell = 5;

}  // namespace

uint64_t total(const CellsByTime& cells) {
  uint64_t sum = 0;
  for (const auto& [time, count] : cells) sum += count;
  return sum;
}

uint64_t cells_with_room(Disk& disk, const Policy& policy) {
  const uint64_t free = disk.free_bytes();
  return (free - std::min(free, policy.spare_disk_bytes)) / policy.disk_bytes_per_written_cell;
}

uint64_t block_seconds(const ledger::State& state, const Policy& policy) {
  const uint64_t stored = state.retention.stored_bins();
  const uint64_t bins = stored == 0 ? policy.most_block_bins : stored / policy.least_blocks;
  return state.seconds_in(std::clamp<uint64_t>(bins, 1, policy.most_block_bins));
}

std::vector<CellsByTime> cut_into_packs(const CellsByTime& cells, uint64_t block_seconds,
                                        const Policy& policy) {
  std::vector<CellsByTime> packs;
  for (const auto& [time, count] : cells) {
    if (packs.empty() || total(packs.back()) >= policy.pack_cells ||
        packs.back().begin()->first.low / block_seconds != time.low / block_seconds) {
      packs.emplace_back();
    }
    packs.back().emplace(time, count);
  }
  return packs;
}

// What one member adds to a pack.
struct PackWriter::Listing {
  CellsByTime cells;
  std::vector<sealed::Identity> files;
  uint64_t labels = 0;
};

// This member's part of a pack, before it is coded.
struct PackWriter::Draft {
  Listing listing;
  std::vector<std::string> names;
  std::vector<std::shared_ptr<File>> files;
};

void PackWriter::write(tensor::Times times, const std::vector<KeptModel>& models,
                       absl::FunctionRef<void(AddFile)> fill) {
  Draft draft;
  std::optional<Error> failure;
  try {
    all_or_none(
        [&] { fill([&](const tensor::CellStore& store) { add_file(store, times, draft); }); });
    code(models_within(models, times), times, draft);
  } catch (const Error& error) {
    failure = error;
  }
  for (const std::string& name : draft.names) discard(env_.disk(), name);
  if (failure) throw Error(*failure);
}

void PackWriter::add_file(const tensor::CellStore& store, tensor::Times times, Draft& draft) {
  CellsByTime cells = store.nonzeros_by_time();
  std::erase_if(cells, [&](const auto& bin) { return !times.contains(bin.first); });
  if (cells.empty()) return;
  for (const auto& [time, count] : cells) draft.listing.cells[time] += count;
  // The coded pack is written around a full or failing disk, so one file may wait for that in
  // memory.
  const bool may_wait = draft.files.empty();
  try {
    if (!may_wait || cells_with_room(env_.disk(), policy_) >= total(cells)) {
      return add_draft(store, times, open_draft(total(cells), draft), draft);
    }
  } catch (const Error& error) {
    if (!may_wait) throw;
    spdlog::warn("drafting a file of the history in memory, since the disk failed: {}",
                 error.what());
  }
  add_draft(store, times, objects::file_of({}), draft);
}

std::shared_ptr<File> PackWriter::open_draft(uint64_t cells, Draft& draft) {
  if (env_.disk().free_bytes() < policy_.spare_disk_bytes + kMostUsualBytesPerCell * cells) {
    throw Error(Code::kFull, "a disk has no room for a file of {} cells", cells);
  }
  const uint64_t number = locked(env_, [&] { return env_.random(); });
  draft.names.push_back(fmt::format("{}{:0{}x}", kDraftPrefix, number, kDraftDigits));
  return env_.disk().open(draft.names.back());
}

void PackWriter::add_draft(const tensor::CellStore& store, tensor::Times times,
                           std::shared_ptr<File> file, Draft& draft) {
  const sealed::Identity identity = sealed::write_file(*file, store, times, policy_.files);
  const sealed::Reader reader(file, identity);
  sealed::verify_checksums(reader);
  draft.listing.labels += labels_to_index(reader);
  draft.listing.files.push_back(identity);
  draft.files.push_back(std::move(file));
}

// A member holds its filters and its slice in memory at once.
LabelIndex PackWriter::plan_index(std::span<const Listing> listings) const {
  LabelIndex index{.slices = std::vector<uint64_t>(listings.size())};
  uint64_t labels = 0;
  size_t files = 0;
  for (const Listing& listing : listings) {
    labels += listing.labels;
    files += listing.files.size();
    for (const sealed::Identity& file : listing.files) index.salt = mix(index.salt ^ file.checksum);
  }
  if (files == 0 || protocol_ < kLevel8) return {};
  const uint64_t most_rows =
      policy_.repack_bytes / 2 * listings.size() / LabelIndex::row_bytes(files);
  index.rows = std::clamp<uint64_t>(most_rows, 1, LabelIndex::rows_for(labels, files));
  return index;
}

Contents PackWriter::list_contents(std::span<const Listing> listings, BytesView models,
                                   LabelIndex index) {
  Contents contents{.models = {0, static_cast<uint32_t>(models.size()), checksum(models)}};
  size_t files = 0;
  for (const Listing& listing : listings) files += listing.files.size();
  uint64_t offset = models.size();
  for (size_t seat = 0; seat < listings.size(); ++seat) {
    for (const auto& [time, cells] : listings[seat].cells) contents.cells[time] += cells;
    for (const sealed::Identity& identity : listings[seat].files) {
      contents.files.push_back({std::exchange(offset, offset + identity.bytes), identity});
    }
    if (index.rows == 0) continue;
    index.slices[seat] = offset;
    offset += (index.first_row(seat + 1) - index.first_row(seat)) * LabelIndex::row_bytes(files);
  }
  contents.index = std::move(index);
  return contents;
}

void PackWriter::code(const std::vector<KeptModel>& models, tensor::Times times, Draft& draft) {
  const std::vector<Listing> listings = team_.gather(draft.listing);
  const LabelIndex index = team_.agree(plan_index(listings));
  Bytes slice;
  if (index.rows > 0) {
    std::vector<Bytes> filters(draft.files.size());
    all_or_none([&] {
      for (size_t i = 0; i < filters.size(); ++i)
        filters[i] =
            make_filter(sealed::Reader(draft.files[i], draft.listing.files[i]), index.rows);
    });
    slice = make_slice(team_, index, std::move(filters));
  }
  std::vector<std::shared_ptr<File>> parts;
  ledger::Pack pack{.times = times};
  if (team_.is_root()) {
    const Bytes encoded_models = wire::encode(models);
    const Contents contents = list_contents(listings, encoded_models, index);
    const Bytes encoded = contents.encode();
    pack.cells = total(contents.cells);
    pack.files = contents.files.size();
    pack.contents_bytes = encoded.size();
    pack.contents_checksum = checksum(encoded);
    pack.extent.bytes =
        encoded.size() + encoded_models.size() + index.rows * LabelIndex::row_bytes(pack.files);
    for (const Contents::Entry& file : contents.files) pack.extent.bytes += file.identity.bytes;
    parts = {objects::file_of(encoded), objects::file_of(encoded_models)};
  }
  const size_t first_file = parts.size();
  std::ranges::copy(draft.files, std::back_inserter(parts));
  if (!slice.empty()) parts.push_back(objects::file_of(std::move(slice)));
  const std::vector<fragments::Extent> extents = objects_.write_together(team_, parts, insist_);
  if (team_.is_root()) {
    pack.extent = {extents.front().object, extents.front().offset, pack.extent.bytes};
    held_.push_back(objects_.open(pack.extent));
  }
  all_or_none([&] {
    uint64_t found = 0;
    for (size_t i = 0; i < draft.files.size(); ++i) {
      const sealed::Reader reader(objects_.open(extents[first_file + i]), draft.listing.files[i]);
      sealed::verify_checksums(reader);
      found += sealed::totals_in(reader, Range()).nonzeros;
    }
    if (found != total(draft.listing.cells)) throw Error(Code::kCorrupt, "a new pack lacks cells");
  });
  if (team_.is_root()) packs_.push_back(pack);
}

void PackWriter::all_or_none(absl::FunctionRef<void()> step) {
  using Failure = std::pair<Code, std::string>;
  Bytes mine;
  try {
    step();
  } catch (const Error& error) {
    mine = wire::encode(Failure(error.code(), error.what()));
  }
  const Bytes first = team_.broadcast(team_.reduce(
      mine, [](Bytes earlier, Bytes later) { return earlier.empty() ? later : earlier; }));
  if (first.empty()) return;
  const auto [code, cause] = wire::decode<Failure>(first);
  throw Error(code, "{}", cause);
}

void PackWriter::clean(Disk& disk) {
  for (const std::string& name : disk.list()) {
    if (name.starts_with(kDraftPrefix) && name.size() == kDraftPrefix.size() + kDraftDigits) {
      discard(disk, name);
    }
  }
}

}  // namespace tidecp::history
