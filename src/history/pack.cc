#include "history/pack.h"

namespace tidecp::history {
namespace {

Bytes read_part(objects::Store& objects, const ledger::Pack& pack, sealed::Part part,
                std::string_view what) {
  Bytes bytes = objects.open(pack.extent)->read(part.offset, part.bytes);
  part.expect(bytes, what);
  return bytes;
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

Contents read_contents(objects::Store& objects, const ledger::Pack& pack) {
  const sealed::Part part{0, static_cast<uint32_t>(pack.contents_bytes), pack.contents_checksum};
  return Contents::decode(read_part(objects, pack, part, "the contents of a pack"));
}

std::shared_ptr<const sealed::Reader> open_file(objects::Store& objects, const ledger::Pack& pack,
                                                const Contents::Entry& file) {
  const uint64_t offset = pack.extent.offset + pack.contents_bytes + file.offset;
  return std::make_shared<const sealed::Reader>(
      objects.open({pack.extent.object, offset, file.identity.bytes}), file.identity);
}

std::vector<KeptModel> read_models(objects::Store& objects, const ledger::Pack& pack,
                                   const Contents& contents) {
  sealed::Part part = contents.models;
  part.offset += pack.contents_bytes;
  const Bytes bytes = read_part(objects, pack, part, "the components of a pack");
  return models_within(wire::decode<std::vector<KeptModel>>(bytes), pack.times);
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
