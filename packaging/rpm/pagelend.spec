# Built by `make rpm`, which defines the macros that are not rpm's own.

%global _rpmfilename %%{NAME}-%%{VERSION}-%%{RELEASE}.%%{ARCH}.rpm
%global _build_id_links none
%global _binary_payload w6.gzdio
%global __os_install_post %{nil}
# That library is the package's own, and for no other.
%global __requires_exclude ^libZydis
%global __provides_exclude_from ^%{own}/

Name: pagelend
Version: %{project_version}
Release: 1
Summary: Cluster-wide page cache
License: Unspecified

%description
Runs unmodified programs that overflow their node's memory
on other nodes' idle memory.

%install
DESTDIR="%{buildroot}" cmake --install "%{_rpmdir}" --prefix /usr --strip >/dev/null
cp -r "%{relinked}" "%{buildroot}"
install "%{zydis}" "%{buildroot}%{own}"
for library in libc6 libcli11-dev libcpp-httplib-dev libfmt-dev libipsec-mb-dev liblz4-dev \
  libspdlog-dev libssl-dev libstdc++6 libtomlplusplus-dev libxbyak-dev libxxhash-dev libzydis-dev \
  nlohmann-json3-dev robin-map-dev; do
  install -D -m 644 /usr/share/doc/$library/copyright "%{buildroot}/usr/share/licenses/pagelend/$library"
done
# rpm looks for needs only in files that can be run.
chmod +x "%{buildroot}%{own}"/*
chmod -R u=rwX,go=rX "%{buildroot}"

%files
/usr/bin/*
%{own}
/usr/lib/systemd/system/*
/usr/share/bash-completion/completions/pagelend
/usr/share/man/man*/*
/usr/share/pagelend
%doc /usr/share/doc/pagelend
%license /usr/share/licenses/pagelend

# The scripts are those of the Debian package.
%pre -f %{scripts}/preinst

%post -f %{scripts}/postinst

%preun -f %{scripts}/prerm
