#include "seqlink/credentials.h"
#include "support.h"

namespace seqlink::python {

using py::literals::operator""_a;

void bind_credentials(py::module_& module) {
  using Path = const std::filesystem::path&;

  py::class_<Credentials>(module, "Credentials")
      .def(py::init<std::string, std::string, std::string>(), "ca_certificate_pem"_a, "certificate_pem"_a,
           "private_key_pem"_a)
      .def_static(
          "load",
          [](Path directory, std::string_view name) {
            return get_value_or_raise(load_credentials(directory, name));
          },
          "directory"_a, "name"_a)
      .def(
          "save",
          [](const Credentials& credentials, Path directory, std::string_view name) {
            get_value_or_raise(
                call_without_gil([&] { return save_credentials(directory, name, credentials); }));
          },
          "directory"_a, "name"_a);

  py::class_<CertificateAuthority>(module, "CertificateAuthority")
      .def(py::init([](std::string_view cluster_name) {
             return get_value_or_raise(create_certificate_authority(cluster_name));
           }),
           "cluster_name"_a)
      .def_static(
          "load", [](Path directory) { return get_value_or_raise(load_certificate_authority(directory)); },
          "directory"_a)
      .def(
          "save",
          [](const CertificateAuthority& authority, Path directory) {
            get_value_or_raise(
                call_without_gil([&] { return save_certificate_authority(directory, authority); }));
          },
          "directory"_a)
      .def(
          "issue_credentials",
          [](const CertificateAuthority& authority, std::string_view name) {
            return get_value_or_raise(issue_credentials(authority, name));
          },
          "name"_a);
}

}  // namespace seqlink::python
