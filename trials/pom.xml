<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.quillhouse</groupId>
    <artifactId>quillhouse</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>quillhouse-trials</artifactId>
  <description>The simulator, fault runs on real processes, and benchmarks.</description>

  <properties>
    <!-- How many test classes run side by side, each in a JVM of its own. -->
    <trials.forks>1</trials.forks>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.quillhouse</groupId>
      <artifactId>quillhouse-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.networknt</groupId>
      <artifactId>json-schema-validator</artifactId>
      <version>3.0.9</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration>
              <excludedGroups>timed,alone</excludedGroups>
              <!-- The same order on every machine. It also starts the long membership tests early. -->
              <runOrder>alphabetical</runOrder>
              <forkCount>${trials.forks}</forkCount>
            </configuration>
          </execution>
          <!-- A test with a limit by the clock runs only while cores are idle. -->
          <execution>
            <id>timed</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>timed</groups>
              <!-- A class with tests of both kinds keeps both reports. -->
              <reportNameSuffix>timed</reportNameSuffix>
              <forkCount>${trials.forks}</forkCount>
            </configuration>
          </execution>
          <!-- One that also makes a heavy load has the machine to itself. -->
          <execution>
            <id>alone</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>alone</groups>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <!-- This module sees every other, so its libraries are what the launcher runs. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- With -DskipTests, runs only this module's tests. The suite runs the others beside them. -->
    <profile>
      <id>only-trials</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <skipTests>false</skipTests>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
