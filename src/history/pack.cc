#include "history/pack.h"

namespace tidecp::history {
namespace {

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

Contents Contents::decode(BytesView bytes) {
  wire::Reader reader(bytes);
  reader.format("a pack of the history", kFormat, kFormat);
  return wire::decode<Contents>(reader.rest());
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
