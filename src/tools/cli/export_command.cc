#include <absl/cleanup/cleanup.h>
#include <simdjson.h>

#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "serve/npy.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace fs = std::filesystem;

struct ExportOptions {
  ClientOptions client;
  fs::path dir;
  std::string format = "both";
  double pin_seconds = 600;
};

// Files that take their names only once all are whole, so that a failed export leaves an earlier
// one as it was, and never a mix of versions.
class Output {
 public:
  using Sink = absl::FunctionRef<void(BytesView)>;

  explicit Output(fs::path dir) : dir_(std::move(dir)) { fs::create_directories(dir_); }

  ~Output() {
    std::error_code ignored;
    for (const std::string& name : names_) fs::remove(partial(name), ignored);
  }

  void write(const std::string& name, absl::FunctionRef<void(Sink)> fill) {
    names_.push_back(name);
    std::ofstream file(partial(name), std::ios::binary);
    const auto require_success = [&] {
      if (!file)
        throw Error(Code::kIo, "cannot write {}: {}", (dir_ / name).string(), strerror(errno));
    };
    fill([&](BytesView piece) {
      file << piece;
      require_success();
    });
    file.close();
    require_success();
  }

  void write(const std::string& name, BytesView bytes) {
    write(name, [&](Sink sink) { sink(bytes); });
  }

  void commit() {
    for (const std::string& name : names_) fs::rename(partial(name), dir_ / name);
  }

 private:
  fs::path partial(const std::string& name) const { return dir_ / (name + ".partial"); }

  fs::path dir_;
  std::vector<std::string> names_;
};

struct Component {
  uint64_t id = 0;
  double weight = 0;
};

// Boost.JSON 1.81 may miss a number's last bits, and simdjson rounds correctly.
std::vector<Component> components_of(const std::string& version_document) {
  simdjson::dom::parser parser;
  std::vector<Component> components;
  for (const auto component : parser.parse(version_document)["components"].get_array()) {
    components.push_back({component["id"].get_uint64(), component["weight"].get_double()});
  }
  return components;
}

Bytes weights_npy(const std::vector<Component>& components) {
  Bytes bytes = serve::npy_header("<f8", {{components.size()}});
  for (const auto& [id, weight] : components) {
    bytes.append(reinterpret_cast<const char*>(&weight), sizeof weight);
  }
  return bytes;
}

Bytes weights_csv(const std::vector<Component>& components) {
  Bytes text = "component,weight\n";
  for (const auto& [id, weight] : components) text += fmt::format("{},{}\n", id, weight);
  return text;
}

void run(const ExportOptions& options) {
  client::Cluster cluster = options.client.cluster();
  const flows::Schema schema = cluster.discover(/*adopt_nodes=*/false).schema;
  await_acknowledged(cluster);
  client::Connection node(cluster.pick(), cluster.credentials(), 10min);
  const client::Response pinned =
      node.post(fmt::format("/v1/versions/latest/pin?seconds={}", options.pin_seconds));
  pinned.require_success();
  const absl::Cleanup unpin = [&] {
    try {
      client::Connection(node.url(), cluster.credentials(), 5s)
          .request("DELETE", "/v1/pins/" + pinned.headers.at("tidecp-pin"));
    } catch (const std::exception&) {
      fmt::print(stderr, "The pin could not be released, and will run out by itself.\n");
    }
  };
  const std::string version = plain(pinned.json().at("version"));
  const std::vector<Component> components = components_of(pinned.body);

  Output output(options.dir);
  const auto download = [&](const std::string& mode, const char* format, const char* suffix) {
    const auto target = fmt::format("/v1/versions/{}/factors/{}?format={}", version, mode, format);
    output.write(mode + suffix,
                 [&](Output::Sink sink) { node.download(target, sink).require_success(); });
  };
  output.write("version.json", pinned.body);
  if (options.format != "csv") {
    output.write("weights.npy", weights_npy(components));
    for (const std::string& mode : schema.mode_names()) {
      download(mode, "npy", ".npy");
      download(mode, "labels", ".labels.txt");
    }
  }
  if (options.format != "npy") {
    output.write("weights.csv", weights_csv(components));
    for (const std::string& mode : schema.mode_names()) download(mode, "csv", ".csv");
  }
  output.commit();
  fmt::print("Wrote version {}, with {} components, to {}\n", version, components.size(),
             options.dir.string());
}

}  // namespace

void add_export_command(CLI::App& app) {
  auto options = std::make_shared<ExportOptions>();
  CLI::App* command =
      app.add_subcommand("export", "Write the latest version's weights and factors to files");
  options->client.add_to(*command)->required();
  command->add_option("dir,--out", options->dir, "The folder to write to")->required();
  command->add_option("--format", options->format, "Which files to write")
      ->check(CLI::IsMember({"npy", "csv", "both"}))
      ->capture_default_str();
  command->add_option("--pin-seconds", options->pin_seconds, "How long the export may take")
      ->capture_default_str();
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
