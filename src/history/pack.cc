#include "history/pack.h"

namespace tidecp::history {
namespace {

struct Format1 {
  CellsByTime cells;
  sealed::Part models;
  std::vector<Contents::Entry> files;
};

fragments::Extent extent_in(const ledger::Pack& pack, uint64_t offset, uint64_t bytes) {
  if (offset > pack.extent.bytes || bytes > pack.extent.bytes - offset) {
    throw Error(Code::kCorrupt, "a pack lists a part that lies beyond its end");
  }
  return {pack.extent.object, pack.extent.offset + offset, bytes};
}

Bytes read_part(OpenExtent open, const ledger::Pack& pack, sealed::Part part,
                std::string_view what) {
  Bytes bytes = open(extent_in(pack, part.offset, part.bytes))->read(0, part.bytes);
  part.expect(bytes, what);
  return bytes;
}

bool has_whole_rows(const KeptModel& model) {
  return std::ranges::all_of(
      model.bins, [&](const auto& bin) { return bin.second.size() == model.components.size(); });
}

void drop_idle_components(KeptModel& model) {
  for (size_t column = model.components.size(); column-- > 0;) {
    const auto is_active = [&](const auto& bin) { return bin.second.at(column) != 0; };
    if (std::ranges::any_of(model.bins, is_active)) continue;
    const auto place = static_cast<ptrdiff_t>(column);
    model.components.erase(model.components.begin() + place);
    for (auto& [time, row] : model.bins) row.erase(row.begin() + place);
  }
}

}  // namespace

Bytes Contents::encode() const {
  if (index.rows > 0) return wire::encode(std::pair(kFormat, *this));
  return wire::encode(std::pair(uint32_t{1}, Format1{cells, models, files}));
}

Contents Contents::decode(BytesView bytes) {
  wire::Reader reader(bytes);
  if (reader.format("a pack of the history", 1, kFormat) == 1) {
    auto [cells, models, files] = wire::decode<Format1>(reader.rest());
    return {std::move(cells), models, std::move(files)};
  }
  auto contents = wire::decode<Contents>(reader.rest());
  if (contents.index.slices.empty()) throw Error(Code::kCorrupt, "a pack's index has no slices");
  return contents;
}

Contents read_contents(OpenExtent open, const ledger::Pack& pack) {
  const sealed::Part part{0, static_cast<uint32_t>(pack.contents_bytes), pack.contents_checksum};
  return Contents::decode(read_part(open, pack, part, "the contents of a pack"));
}

std::shared_ptr<const sealed::Reader> open_file(OpenExtent open, const ledger::Pack& pack,
                                                const Contents::Entry& file) {
  const auto extent = extent_in(pack, pack.contents_bytes + file.offset, file.identity.bytes);
  return std::make_shared<const sealed::Reader>(open(extent), file.identity);
}

std::vector<Contents::Entry> files_for(OpenExtent open, const ledger::Pack& pack,
                                       const Contents& contents, const sealed::Filter& filter) {
  const auto body =
      open(extent_in(pack, pack.contents_bytes, pack.extent.bytes - pack.contents_bytes));
  const std::vector<bool> passes =
      files_to_search(contents.index, contents.files.size(), *body, filter);
  std::vector<Contents::Entry> files;
  for (size_t i = 0; i < passes.size(); ++i) {
    if (passes[i]) files.push_back(contents.files[i]);
  }
  return files;
}

std::vector<KeptModel> read_models(OpenExtent open, const ledger::Pack& pack,
                                   const Contents& contents) {
  sealed::Part part = contents.models;
  part.offset += pack.contents_bytes;
  const Bytes bytes = read_part(open, pack, part, "the components of a pack");
  auto models = wire::decode<std::vector<KeptModel>>(bytes);
  if (!std::ranges::all_of(models, has_whole_rows)) {
    throw Error(Code::kCorrupt, "a pack has a bin whose row does not match its components");
  }
  return models_within(std::move(models), pack.times);
}

std::vector<KeptModel> models_within(std::vector<KeptModel> models, tensor::Times times) {
  for (KeptModel& model : models) {
    std::erase_if(model.bins, [&](const auto& bin) { return !times.contains(bin.first); });
    drop_idle_components(model);
  }
  std::erase_if(models, [](const KeptModel& model) { return model.bins.empty(); });
  return models;
}

}  // namespace tidecp::history
